# Hubs: twins that hold one set of readings

**Problem.** National networks have no pole gateways. A tester (a model) who tried 12,000 such devices needed 41 invented gateways
and two cores for 113 messages a second, and one process's death lost readings.

**Decision.** Two or more hubs each read the whole stream on their own MQTT sessions, copy their readings to each other, and send
ordinary reports for hidden groups. The nodes take either report, so nothing fails over. The code is in `vicinal.hub`; start at `core.py`.

## Designs that lost, in prototypes

| Design | Why |
|---|---|
| A shared subscription | When one hub died or hung, Mosquitto gave the other 3,000 of 6,000 messages. With a session each it got all |
| Hubs that share nothing | Right for dated MQTT only. Of 9,515 devices, 2,597 on HTTP and 3,150 with no time had a reading lost or counted twice |
| Dating by arrival | Two sessions put 1,862 of 111,996 messages in different periods. By ticks, none |

## The MQTT client

`experiments/mqtt_clients`, in µs to read and acknowledge a message, three runs each: paho 62 to 66, gmqtt 19 to 23, `mqtt5` 1.3 to 1.4.
So hubs use `mqtt5`, which has packets and no I/O. Three things had to be added:

- It lacks MQTT 3.1.1, which is all that Debian's RabbitMQ 3.10 speaks. `packets.py` has that.
- It omits a receive maximum of 65,535, as that is the default, and Mosquitto 2.0.11 then allows 20. At 25,000 a second both queues
  overflowed, and 2.3% of readings were lost. Asking for 60,000 lost none. That run also showed a hub calling a gap covered
  by a twin whose queue was just as full, so such cover now needs two sound ticks on each side.
- It panics over a topic that is not UTF-8. A broker would send that message to both hubs for ever.

Gateways still use paho. Their sessions, marks and past settings are built on it, and a pole needs no more speed.

## Templates

The parser takes 58 to 106 µs. Running each plan's steps into columns would have served mapped JSON only, and finding the plan alone took 5.5 µs.
A template is a regular expression over topic and payload, learned by asking the real parser about altered copies. It knows no format,
so SenML, arrays of names and values, and forms got it for nothing.

- Twins must get the same bits by either path, or they would see a conflict. A slope fitted from two points turns 32 °F into 3e-15.
  Probing with 2^200 and 2^-200 gives the scale and the offset exactly.
- A local time gets a template only in the zone UTC. London passes every probe for some months.
- A loose slot and one msgspec call for all numbers took 1.2 µs where strict slots and `float` took 3.0, for nine numbers.
- 432,000 messages of 12 shapes, spoilt at random, gave the parser's readings. Templates accepted 135,000 of them.

## Reports

A gateway's `Aggregator` took 4.0 ms for a group of 50 devices with 3% of messages lost and six periods. That is 20 s for a country.
Its imputer also learns, so twins would differ. `summary.py` takes 0.19 ms, and depends only on the set of readings, so twins send the same bytes.
It shares the gateways' formula for errors, their spreading of jittered readings, their dating of means and their sentinels. A test holds it to `Aggregator`'s bytes
for whole sensors. The price is wider bounds for part-filled sensors, and no memory of a fast sensor's rhythm.
With the gateways' formula alone, 91.8% of random walks that lacked their ends were within 1.96 deviations. Scaling by the span that was heard mended that.

A close of 2 million readings takes 0.6 s of processor time. Its last report is stored about 2 s after the close.
The guess was that NumPy's calls each wait 5 ms for the interpreter's lock. But a switch interval of 0.2 ms gave 1.6 to 2.3 s against 1.9 to 2.2 s, and was taken out.

## The log

One SQLite file holds blocks of columns. The reporter reads everything from it, so live windows, late readings, copies and resends go one way, and
a failed write is handled by opening it again. A reading's key is a hash of its id and its kind, so twins with different lists agree.
A block that a twin has had acknowledged says so, and a wiped hub reports none of the past again.

## What the simulation found

`tests/hub/test_twins.py` runs the real cores. Each of these failed a few seeds of 400 to 900, and none showed in live runs:

| Fault | Mended by |
|---|---|
| With clocks 0.6 s apart, a hub that reconnected did not know the highest tick, and dated by a lower one | It dates nothing until it has heard every hub, or 20 ticks |
| Such a hub asked its twin about those lower ticks, and dropped messages that the twin had yet to file | A stretch that is adrift lasts until a trusted tick |
| A hub was safe to stop while only it held messages from before its twin had subscribed | The twin's span must reach back to what this hub has judged |
| A retry's proposal, by a slower clock, displaced one on which a dead hub had decided | A known proposal stands |
| The first tick of an unknown publisher hid an overflow | Only a publisher's own next tick ends a stretch at once |

Live runs and testers (models) found the rest. Two posts of one device in the same millisecond were a conflict, so a stamp now says that it is an arrival.
`/safe-to-stop` went by a dead twin's last frame, and now waits for an echo. A revoked hub went on answering 202.
`vicinal chaos --devices 50000` lost readings of 109 devices: after a cut, halves that were stored apart passed for one report, and the hub that would have sent the whole was wiped.
A twin's acknowledgement now counts only if one block has a sensor's whole set.
A window was first published unheard while one hub waited for the other, so nodes allow groups a second more.

For a broker with two orders, a wider rule for copies was rejected: it would merge a bursty device's equal values. So was always leaving the dating to one hub,
which loses what only the other's queue kept. Hubs compare checksums of stretches, and fall back to one only once those differ.

## Figures

`python benchmarks/hubs.py`: 250,000 devices of eight sensors, two cores of a shared and busy AMD EPYC for the first hub, a default Mosquitto, and a stand-in for the nodes.
Every run since the in-flight limit was mended reported exactly the readings that were confirmed. The slower figures came when the broker too was a tenth slower.

| Run | A second | µs a message | MiB at most | Bytes kept | Last report |
|---|---|---|---|---|---|
| MQTT, dated, 8 runs | 25,000 | 21.3 to 26.6 | 820 to 1,120 | 27 to 30 | 1.6 to 2.3 s |
| MQTT, undated, 5 runs | 25,000 | 21.2 to 24.1 | 820 to 1,150 | 34 | 1.9 to 2.2 s |
| MQTT, with the twin wiped halfway, 2 runs | 25,000 | 23.3 and 26.6 | 1,080 | 29 | 3.2 s |
| HTTP without TLS, 5 runs | 10,000 | 78 to 99 | 630 to 760 | 29 | 1.2 to 1.6 s |
| The same, faster | 20,000 | 53 | 850 | 29 | 2.3 s |
| HTTP, undated with keys | 10,000 | 98 | 730 | 40 | 1.7 s |
| HTTP, a connection for each post | 7,800 | 136 | 560 | 25 | 1.5 s |
| A gateway with 250 devices of seven sensors, by MQTT, with real nodes | 250 | 1,500 | 80 | 298 | |

The stretch of 20 µs is missed. The floor is about 6: 1.3 for packets, 1.2 for the match and its numbers, 1.7 for a look-up among 250,000 ids, and a sort.
The rest is mostly sorting, packing and syncing each reading twice, since the twin sends its copy too. Accepting up to 64 connections at once took a connection for each post from 4,300 a second to 7,800.

With real nodes, 50,000 devices sent 657,168 messages through a kill, a recut, a wipe, a pause, a cut and a node's death. Each counted once.
No run has had real nodes behind 250,000 devices.

## Keys while twins are apart

A hub cannot tell a dead twin from one that is cut off and taking the same post, and the nodes cannot take a reading back.

| Option | Verdict |
|---|---|
| Hold keyed posts until the twin is back | Every such device would be late while a hub is dead |
| Only the senior takes them alone | Its death would refuse them all |
| A lease from the nodes | One hub refuses during a cut, and the lease must outlast its holder by a key's memory |
| **Each node keeps the first proposal for a key** | Both hubs go on, for one more round trip. With neither twins nor most nodes, the post gets 503 |

A hub takes the nodes' time only if it knows of no earlier proposal, since twins that are in touch decide on the earliest. With three hubs *all* twins must have a proposal,
or two in touch and a third with the nodes would share no witness. The first version kept keys in the nodes' memory. A tester (a model) restarted two nodes in turn during a cut, and a post counted twice, so they are now in a file.
No node can tell that file from an old copy of it, and it is not synced. So a node that has started since the cut gives the keys that it has, and abstains on others for their 15 minutes.
The price is 503 for new keys after most nodes restart while a hub is away. Catching up from peers would shorten that, and is not built.
A node trusts itself at once only if its disk's first caller is a new hub, or a new site with one hub up would refuse keys for 15 minutes.

## When a post came

Posts were refused for 0.5 s after a pause. A starved hub takes longer than that over its backlog: of 700 posts that had waited 3 s, it answered all with 202. Now `TCP_INFO` gives each post's
arrival, which also dates those that waited through a pause too short to notice. It times only a connection's last bytes, so pipelined posts that are first read after a pause are refused.
The 0.5 s stays, for a paused machine, whose kernel times nothing. A TLS connection that waited to be accepted sends its request afterwards, and is dated then.

## Clocks

Ticks take the highest clock, and a proof allows 2 s. Naming a smaller error would have left the messages misdated, so a hub moves its own time just as far as the nodes' receipts prove it wrong,
by the median over nodes. Its batches still carry the machine's time, so it stays a witness.

## Uncounted readings that had counted

An old disk, or a broker's old save, brings undated messages again with no sound ticks around them. A twin's spans could not vouch for them once it had restarted too. So the log is asked:
a reading is not named if its sensor has the same value, dated by arrival, within two ticks of its place. Searching the whole doubtful stretch was rejected, as a steady sensor would hide a real loss.

## A full queue with no ticks in it

While all hubs are away nobody ticks, so no serial goes missing, and resuming the session makes room before the first tick. A hub now sends a mark as another client first. A full queue drops it.
A broker that drops its oldest keeps it, but drops the hub's will, which heads the queue. That is tested only in the simulation.

## Fast devices

A listed `reading_period_s` says how many readings a window must have. A rhythm is now also judged by its count, which finds a loss at either end. Remembering rhythms across windows, as a gateway does,
would make a report depend on the order of arrival. Without a listed period the rest is a limit, with a twin in `test_summary.py`.

## The simulation's eased checks

Three were eased before the simulation's first commit, and nothing records which. These are the ones that a later reader (a model) found loose:

| Check | Now |
|---|---|
| No stamp within 0.3 s of a close | Restored, except for a copy that lies across the close. That counts twice if it is published before its original comes, and is an expected failure |
| A window could have received more readings than it counted | Restored: they are equal |
| A first report within 3.5 s of the close | 1.5 s. The worst of 75 seeds was 1.2 s |

## A copy across a close

For a while this passed for a limit, with two equal readings as its harmless twin. A second reader (a model) rejected that: those are one copy by definition, and count once in order.
Passing over the late original was then thought through, and not built:

- Whether the copy counted depends on which twin's report the nodes kept, and no hub knows that. If one twin had the original and the other had not, both readings could be left out.
- The next report of the copy's window would find the original in the log, and leave the copy out too.
- Twins that are cut apart, with one reading each, both report theirs.

The mend that keeps a report a function of the set is to report the later window again without the copy. That needs a report of no readings to outrank one of some, which `received_counts` forbids, and an exact value to become an estimate.

## A list that may be old

A hub with no node in reach answered 422 to a device that had been listed meanwhile, and its sender gave up. Now 422 needs a node to have confirmed the list within 8 s. Otherwise the whole post gets 503,
since its other readings could count twice when it came again. MQTT messages were already held until a node confirms the list.
A new kind of a known device is still passed over, which is an expected failure. Many devices always send a value that is not listed, and 503 would refuse all those whenever the nodes are away.

## A cluster of brokers

`experiments/agreed-stretches` has a junior that files a stretch only once its senior's checksum agrees. The first reordered message then counted once. But it was left out:

- With a broker that keeps one order, it failed 4 of the fault simulation's 15 seeds. Three had a first report after 1.55 to 2.15 s, where 1.5 s is allowed. One lacked a reading, for a cause that was not found.
- It cannot be the whole mend. A junior that takes over goes by its own order, so a message that the senior dated before it died counts again. That is now an expected failure too.

Checksums say that two stretches differ, and not by which messages. A whole mend must match messages themselves, across stretches and restarts, and name those that it cannot match.

## A new site

A hub named a schedule as soon as it had the list. Nodes on bundles took that for a hub that had reported before, and so waited for `apply`. `vicinal up` hid it. A tester (a model) found it.

## The conditions of done

Runs had four cores of a busy machine for everything.

| Condition | Shown by |
|---|---|
| One command, and one page | The blocks of `docs/hubs.md`, run as written: an exact district, an open alert 10 s after the first readings, and a healthy status. `demo --devices` was not run again |
| 50,000 devices under faults | `chaos --devices 50000 --minutes 7 --seed 1` at ffae1e4b: 14 faults, and each of 950,000 messages counted once, but it **failed** with one window at 19.9 s. A node was catching up through an edit, and two test processes had the same cores. At 65592de6, beside live tests, eight windows were late. At 2608e8ac, with another chaos run on its cores, the nodes never became safe to stop after the fifth fault, and it was ended with no verdict. At f97ae234, on cores that were full before it began, all 14 faults recovered, but a time limit on the command ended it before its verdict. **So this seed has not passed** |
| RabbitMQ | 3,000 devices, `--window 5 --minutes 3.5 --seed 3`, with `mqtt.prefetch = 5000`: passed 18 faults, worst wait 4.6 s |
| Grey faults and a roll | 10,000 devices, `--window 5 --minutes 4.5 --seed 2`, with the six kinds of `--grey` and `roll`, at bf640a41: passed 34 faults, worst wait 2.9 s |
| Nodes wiped between hubs' faults | 3,000 devices, `--window 5 --minutes 3 --seed 4`, with `wipe` and the four hub faults, at f97ae234: passed 18 faults |
| The simulation | `test_twins.py`, but for a copy across a close |
| Speed | The figures above. With TLS and real nodes, `hubs.py --by http --tls --nodes --devices 10000 --rate 10000 --period 1 --windows 5`, once: 9,999 a second, 107 µs, 386 MiB, every reading reported, windows readable after 0.8 to 2.9 s. 250,000 devices have had no real nodes |
| Bounds and smoke | [groups.md](groups.md#bounds) |
| What gateways have | `test_nodes.py`, `test_live.py` and the roll. The chart has never run on a cluster |

## What is left

- A close holds its whole window in memory: 1.9 GB and 4.2 s for 12 million readings. Blocks are sorted by key, so it could go by ranges.
- Each round costs about a millisecond, which is most of HTTP's cost at 10,000 a second. A connection for each post adds about 50 µs without TLS.
- LoRaWAN, batches of several devices or times, and messages with a changing text take the parser.
- Undated messages that no hub could date cannot be released, as a gateway's can.
- `replay` makes groups' reports with `Aggregator`.
- Gateways are still on paho. Their probes, marks and wills all call it, and no time was left to run their tests ten times on both brokers.
- Five expected failures in `test_twins.py`: two for [a copy across a close](#a-copy-across-a-close), and three for [a cluster of brokers](#a-cluster-of-brokers).
- No release has hubs, so none has been upgraded from one. `--fault roll` restarts the same code.
