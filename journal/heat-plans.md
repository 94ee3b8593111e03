# Heat plans

## The problem

At 33.7 °C and 67% humidity, a heat index of 44 °C, the map said "All clear". Real plans go by such an index, by warm nights and by days in a row, and
no rule could say any of that.

## Derived kinds

| Option | Outcome |
|---|---|
| Derive for each device, and estimate the result as a kind of its own | Not built. Thermometers and hygrometers are often different devices, and each kind costs the estimator a model |
| Derive when reading | Not built. Hours, the feed, exports and the archive would each need it, and `exp` differs between processors, so one version could have two values |
| **More district rows, appended by the publisher** | Chosen. Every reader has them for nothing, and the estimator never sees them. The cost is that they begin only with the edit that names them |

**The bound** is the formula's range over both kinds' bounds. Adding the two errors in quadrature would be up to 29% narrower, and safe while humidity falls
with the heat. But nothing here learns that correlation, and a sea breeze or a sensor's fault can reverse it.

In 36 replays (seeds 21000 to 21035; `benchmarks/heat.py`), the districts' bounds of heat index held:

| Humidity | At 50% | At 80% | At 95% | Width at 95%, °C | That of temperature |
|---|---|---|---|---|---|
| Falls with the heat | 98.6% | 100% | 100% | 1.60 | 0.52 |
| Goes its own way | 98.1% | 100% | 100% | 1.49 | 0.46 |
| Rises with the heat | 97.5% | 100% | 100% | 2.53 | 0.75 |

Humidex held as often, and was a tenth narrower. Temperature's own bound held 96% at 50%, since it has room for an unseen source, so little of the slack is
ours. The humidity was made up from each generator's noise field: none of the real data sets has a network of hygrometers.

The heat index is not monotonic. MetPy's drops by up to 3.5 °C at 40 °F, so a bound's corners are not enough, and both sides of that step are tried too.

**Rules** roll temperature and humidity by themselves, and derive afterwards. So slow sensors, suspects and stand-ins for unknown results all carry over, with no
second copy of that logic. The formula at the averages is not the average of the formula, though: over 30 and 35.5 °C it is 0.8 °C lower. The derived
rows' own average mends that.

## Days in a row

| Option | Outcome |
|---|---|
| Longer rolling averages, read from the disk at each start | Not built. Three days are 26,000 summaries, or three minutes with no verdict after each restart. A recut would have to hand them all over, and an archive may have evicted them |
| A count of days, carried from block to block | Not built. Late data could not revise it, and two builders' counts cannot be merged |
| Every hour in every block | Not built. Three days of 50 districts are 280 kB a block, before compression |
| **Each hour in a block when it changes, and again every half hour** | Chosen. Tellings of an hour merge by a maximum, so their order does not matter, and nothing new is handed over at a recut |

Three rules of three days, in a cell of 50 districts, add 2.4 ms and about 1 kB to the average block. With the hours left out of the blocks, every run of the test of restarts and recuts fails.

A wrong guess: the sum of an hour's versions seemed enough to order its tellings, as it does for history. But a disk that is catching up may have 60% of an hour at
version 2, which outweighs all of it at version 1. The number of windows now comes first.

An alert that outlives its rule's `hours` is withdrawn. Letting it clear as usual would keep a night's noise alert open for ever, since days are louder,
and clearing it would be a false all-clear.

## On running nodes

A model played the analyst and the duty officer, on three cells with two days loaded. With a node and a feeder dead, a rule of two nights opened one window after its
last hour ended: most of that hour had been loaded, and so had to be read from the disk. Its alerts then kept their values, with no message, through a kill of every
node, a recut onto three empty nodes, and a kill of those with the first three stopped. That recut repeated an outage's messages, which is mended.

One all-clear that was due did not come. Two fifths of its only hour had been loaded, and loaded windows are not handed to heirs on other nodes. So the hour was
unknown there, and the alert stayed open.

`vicinal chaos --mixed --gateways 12 --minutes 5 --seed 51 --cells 2 --recuts --reads 3` passed, with 11 faults and 380 daily verdicts read.

Five more fields made `Rule` pass 15, at which MessagePack's header for it grows, even if they are left out. That changed the digest of a site's first settings, and
stalled an upgrade. A test that the unused fields were absent had not shown it.

## Known limits

- A daily rule sends no correction. If late data completes a streak that has since been broken, only history shows it.
- A rule watches one kind by one figure, so Toronto's "hot days and warm nights" is two alerts.
- A sensor that was suspect in an hour keeps that hour from being surely under, even if it is muted afterwards.
