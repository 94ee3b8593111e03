# Partners' sensors

## The problem

A model that played an agency's analyst added a reference station and a PurpleAir to a site of 0.3.3. Each hourly mean counted
as one reading of one window, so its hour was `unknown`, with `observed` 0.0028. A slow partner kept its district `partial`, and
delayed or ended its `dark`. A gateway had one broker and one format, and a calibration only a gain and an offset.

The options below were weighed on paper. Only the chosen ones were built.

## Evidence

| Option | Why not |
|---|---|
| Put evidence in the halo | It would have no results of its own |
| Give it hidden district rows | The arithmetic stays as it is, but every reader of district rows must hide them, and one that forgets shows a wrong row |
| **It adds to a row one past the last** | Chosen. Code that forgets gets an index error, and not a wrong number |

The estimator narrows bounds as more districts are dark. Silent evidence forms one more group there, and would have narrowed
the members' bounds, so that count leaves it out.

A district of only evidence is refused. It would exist in the list and have no results, and a cell of such districts no rows.

## Means

| Where the mean goes | Why not |
|---|---|
| Into each of its 360 windows | 360 revisions of a whole cell for each late hour, and windows that claim what nobody measured |
| A store of its own | A second path for acknowledgement, replication, repair, backup, eviction and confirmed reads |
| **A record in its last window's block** | Chosen. One revision, and all those paths as they are |

The gateway files a mean as one reading in the last period that it covers, so repeats, conflicts, crashes and wrong clocks are
dealt with by the code for readings. In the report it is a complete reading with a mark, `periods_s`. The first idea was a
count of zero and a separate array. But the spool, the range check, the translation between lists and the check for late edits
all go by counts, and each would have needed a second case.

A tally is a sum that merges in any order, so a record in one window cannot subtract the estimates of the other 359. Means have
columns of their own, and a period goes by whichever holds more readings. Falling back on the windows until three quarters of the
means are in would give more answers. But a station that differs from its cheap neighbours would then get a bound that its own
readings contradict, so such a period is unknown.

The record has its own version, which is added to the period's. Raising the window's version would have broken the checked promise
that a higher version has more readings.

Stamps must lie on whole periods of UTC. With any phase allowed, rolling means would overlap and count twice. The price is that
hourly means of a zone half an hour off UTC are refused; its quarter-hourly ones are not. Daily means are refused too.

A mean informs no estimate. It could teach a station's offset from its neighbours, but the estimator has no observation that spans windows.

## The humidity term

At the gateway, it could be applied to each reading, but would need new gateways and lose the raw value. The term is linear, so
the node applies it to a window's means, from the same report. A missing humidity could be estimated from neighbours, but a revision
runs without the estimator, and must give the same bits on each replica. So it counts as 50%, with an error whose bound at 0.5
covers 0 to 100%. That is wide, and only for as long as the humidity is missing.

## Columns that old lists may have

Asset lists do have a `role`, such as `roadside`, and a `period`. Refusing them would break lists that worked. So a list states
nothing until one cell names a period, evidence or a mean, and `init` says so. At first each column was judged alone. A model that
tested it wrote `role=reference` beside a period, and the station became a member. Now all three are strict once any is in use.
A `period` is never guessed to be in seconds.

## Sources

`[[mqtt]]` gives a source no stable name for its session and files, and `[mqtt.NAME]` collides with `fields`. So they are
`[sources.NAME]`. Nothing polls a URL: each vendor's API differs, and a line of `curl` into an HTTP source does it.

While testing them, one old test hung for ten minutes as its gateway stopped. Python 3.11's `asyncio.wait_for` drops a cancellation
that comes within three turns of its event, which a ten-line script confirmed. The hang itself did not recur. The gateway now uses `asyncio.timeout`.

## Results

**The PurpleAir file** (sensor 159965, 39 days of ten-minute means) was loaded into one real node with windows of 300 s, as read and
corrected. `vicinal report` counted 17 and 6 days over 25 µg/m³, with means of 26.7 and 14.6. 38 days were exact, and the first partial. All
equal a direct calculation to 1e-5, once its six repeated rows count once.

**Other sites are unchanged.** A replay of `substation` with 1,200 sensors wrote the same bytes of results and alerts before and after each
of the two main commits.

**What evidence adds.** A fifth of the sensors of `substation` and `inside` (48 gateways, 16 minutes, one seed each) were moved to partners'
gateways that stay up. The figures are for PM2.5 of the silent members, in µg/m³, at 95%.

| Evidence | Sensor: error | Width | Coverage | District: error | Width | Coverage |
|---|---|---|---|---|---|---|
| Left out | 13.1 | 150 | 0.999 | 3.06 | 24.8 | 1.000 |
| Every second | 4.9 | 117 | 0.998 | 0.73 | 18.4 | 0.991 |
| Every 2 minutes | 12.8 | 140 | 0.999 | 3.01 | 21.6 | 1.000 |
| The same, and 80% too high | 12.8 | 140 | 0.999 | 3.01 | 21.6 | 1.000 |

No kind's coverage was under 0.98. Slow evidence narrows bounds a little, but hardly moves an estimate, even when it is wrong. That was
not expected, and its cause was not traced. It is the next thing to gain.

## The mixed fleet in chaos

Each run had two cores, of which other work took up to half. All but the control have `--mixed`.

- A: `--gateways 20 --minutes 3 --seed 1 --window 5 --history 60`
- B: `--gateways 24 --minutes 8 --seed 2 --window 5 --history 60 --cells 2`, with the faults `edit`, `kill-gateways`, `gateway-clocks`,
  `recut`, `duplicates`, `restore-all`, `empty-disk`, `edit-one-down`, `blackout` and `kill-in-backlog`
- C: as B, for 3 minutes, with `recut`, `duplicates` and `kill`
- D: `--minutes 9 --seed 3 --history 120`

| Run | Commit | Faults | Worst wait | Verdict |
|---|---|---|---|---|
| A | After 81b337e9 | 9 | 3.9 s | Fail, by the workload. A broken sensor's error went to its hygrometer, so its result was rightly partial |
| B | 9cf2e3df | 19 | 15.7 s | Fail: two windows were late |
| B, control | 8a6cd7a5 | 32 | 5.4 s | Fail: alerts were told twice around `restore-all`. That is not the fleet's |
| B, with a profiler | 3e164d49 | 25 | 14.2 s | Fail: a warning took 17 s, in a run whose disk stalled for 7 s. And an hour's `observed` fell by 5e-7 |
| C, with jobs timed | 9ad1b433 | 12 | 12.5 s | Fail: nine late messages |
| C | 0471ad3d | 11 | 11.8 s | Fail: a revision with the same `observed`. No message was late |
| D | c0b8f162, but for a name | 22 | 4.6 s | Pass |
| B | d2e244bf | 28 | 10.2 s | Fail: an alert was not told after `restore-all` |

No run lost a mean, counted one twice, gave a wrong exact value or sent a version back.

**The late windows.** The first guess was only that the cores were shared, but the control on the same cores was far quicker. The partner
fills up to two old hours, and the alerts then review those. A step of the review was bounded at 180 windows, but not in time. The jobs that held one
took up to 2.7 s of processor time and 14 s by the clock, and reviews were 83% of two workers' samples. A step now ends after a second. Reading a cell's history after a start or
a recut is still not bounded in time.

**The alert that never opened.** All nodes were restored, and missed one window of a three-window hold. The first guess was the recut
10 s before, which had no part in it. The stored blocks showed that the next five were `overloaded`, and such a block did not
[draft missed windows](bugs/hold-over-missed-window-is-late.md). So the gap broke the hold, though its report was acknowledged before the last of the
spell's windows closed. An overloaded block now drafts up to six, at 21 ms each for 40,000 sensors. The correction did come, but 107 s after the spell.

**Two checks were wrong,** and now allow a little more, for this fleet only. A period takes the size of its unpublished windows from the
others, so `observed` falls a little when a late mean makes a window from before a retirement. And late humidity revises a corrected
reading with no more readings of its own. That is allowed only where the window's reports show it.

### On four cores

The first run left its cores 70% idle, so the next two were run at once, beside the two sites of the next section. That was a mistake: twelve
nodes then left no idle time.

| Run | Seed | Commit | Faults | Worst wait | Slowest alert | Verdict |
|---|---|---|---|---|---|---|
| `--gateways 40 --minutes 12` | 14101 | 0f257494 | 27 | 5.0 s | 6.1 s | Pass |
| The same, with `--cells 2` | 14102 | d615d4fc | 23 | 18.7 s | 10.3 s | Fail: two late windows, each just after a node's start |
| B | 14103 | 28480916 | 21 | 12.4 s | 23.6 s | Fail: publishing took 46.5 s to resume after `restore-all`, and 17 messages were late |
| B, alone | 14104 | e3caaf86 | 28 | 9.1 s | 24.3 s | Pass |
| `--gateways 40 --minutes 7 --history 120 --cells 2`, alone | 14105 | d6d01980 | 17 | 4.3 s | 7.3 s | Pass |

Both failures were of time alone. In 14102, workers published those or the next windows as `overloaded`. In 14103 the nodes had caught up after 12 s, and the rest
went on loading seven cells. On a copy of that disk, a worker's imports take 2 s of processor time. Each cell takes 0.2 to 1.2 s to read its history, and
0.6 to 1.4 s for its first review. That is about 60 s for three nodes.

**Open:** the first review runs while the model loads, and so before the cell's first window. Putting it off would save up to half of a cell's start. It was not tried.

## Tried as a user

A model followed the manual on real nodes, with two or three cells and the first node dead.

| Trial | Outcome |
|---|---|
| One gateway with three MQTT sources on two brokers, and one by HTTP. A broker was stopped, and later the gateway killed | `status` named the source. Repeated means counted once. A corrected hour was partial until its last humidity came by another source, and then exact |
| `feed` with means of an hour, a minute and a window | Right if the recording stated them. **If only the site did, each `mean_start` was published as exact a period early, and each `mean_end` of one window a period late.** `feed` now shares `load`'s code |
| A rule of two warm nights, whose past was loaded | It opened 28 s after the load. The third night was cool, and the all-clear came `clear_s` and one window after its end. Two other daily rules opened one window after that end |
| A sample became a mean, and a mean a sample, while their gateway was held | Refused until the dead node was back. Then each reading counted as the list of its own time said |
| Heat index, with one district's hygrometers dead for ten minutes | It was estimated, and its alert stayed open for lack of data while the other two cleared |
| The same, with all hygrometers dead as the heat returned | Two warnings, then `unknown` and `dark`. The broker's queue then made every window exact, and opened both alerts |
| 45 sensor lists and 44 files of rules, as programs save them or with a mistake | None crashed. `NA` and `NULL` in optional columns were refused, TOML errors named no remedy, and a rule on a kind with only evidence was taken in silence. All three are mended |

The first trial of a daily rule made one district 6 °C warmer than its neighbours a kilometre away. Its gateway was suspect, and so the verdict undecided.

**Gateway files without `patience_s`** read it as 0, which is what a new file has up to 5,000 gateways a node. A larger site's cold start was
unpaced, as was that of any site that had grown by `apply`. Rewriting the files would need new bundles on every pole, so a gateway now keeps the
last receipt's figure. Its first start on this release is still unpaced.
