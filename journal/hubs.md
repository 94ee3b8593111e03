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
which loses what only the other's queue kept. Hubs first compared checksums of stretches, and fell back to one once those differed. Now they [match messages](#a-cluster-of-brokers).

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
| No stamp within 0.3 s of a close | Restored, except for a copy that lies across the close. Which of the two counts depends on their order |
| A window could have received more readings than it counted | Restored: they are equal |
| A first report within 3.5 s of the close | 1.5 s. The worst of 75 seeds was 1.2 s |

## A copy across a close

For a while this passed for a limit, with two equal readings as its harmless twin. A second reader (a model) rejected that: those are one copy by definition, and count once in order.
A pole gateway counts the one that comes first. Hubs now count the one that the nodes get first, in `reporting.py`:

- A hub deletes a new original if its copy is settled, or a twin has had it stored.
- A copy whose original is still owed stays owed, in no report. So a settled copy with no settled original has counted, and a report that counts it outranks any that does not.
- That alone failed 1 seed of 60. Twins gather late readings at different times, so one reported the copy and the other the original. After a wipe, the next reading then tied with the stored report, and was lost.
  So hubs mirror which of a pair they have had stored, and a late original whose copy is owed waits 3 s for that. Then 210 seeds passed.

**Still wrong:** both count if one hub reports each, as when twins are cut apart or one stalls for those 3 s, or if the answer to the copy's report is lost. That is no limit, since the hubs later hold both. Neither mend is built:

| Mend | Price |
|---|---|
| Report the later window again without the copy | A report of no readings must outrank one of some, which `received_counts` forbids, and an exact value must become an estimate |
| Have the nodes witness each reading within 0.1 s of a close, while twins are apart | That is every reading of devices that stamp whole periods. Nodes keep a million keys, and abstain for 15 minutes after a restart |

## A flood that looks like a broker with no ticks

After 5 s with no tick, a hub said that its broker passed on none. But ticks wait in a long queue, and a full one drops them. A busy broker that forbids them sends the same packets, so silence would hide that fault.
So a hub that has a backlog, or has read over 100 messages a second since its last tick, says what it sees and names both causes.

## A list that may be old

A hub with no node in reach answered 422 to a device that had been listed meanwhile, and its sender gave up. Now 422 needs a node to have confirmed the list within 8 s. Otherwise the whole post gets 503,
since its other readings could count twice when it came again. MQTT messages were already held until a node confirms the list.
A new kind of a known device was still passed over, under a 202 or the broker's acknowledgement. Gateways already held such messages.

| Option | Verdict |
|---|---|
| 503 for any unlisted value while the list is unconfirmed | No. Many devices always send one, and would be refused whenever the nodes are away. MQTT cannot refuse |
| 503 only for a kind that the device had not sent before | No. The usual edit lists a value that the device has long been sending |
| File unlisted kinds, and let reports leave them out | No. A kind that the edit adds to the site has no code yet |
| Hold only while the list is unconfirmed | No. An edit is dated before it is decided, so it can apply before a hub in touch has heard of it |
| Hold every such message until a node confirms the list after it came | **Taken** |

A *surplus* is a number under the name of a kind that the device lacks, or under one that a new kind could have. A template notes whether its shape has one, so it still only accepts.
Held posts go to the twins as blocks, since 202 promises two disks. Both hubs read them again under the post's first time, so the readings are equal and count once.
A post that yields no reading and has a problem is not held, as its sender may send it again. It gets 422, or 503 while the list is unconfirmed.

In the simulation, on a busy machine and in one run each, a message with three readings and a battery's voltage took 9.8 µs if dated and 11.2 µs if not. Before, it took 4.9 and 5.6 µs. One with no surplus is not held.
The held messages have 256 MiB of their own. Past that, a hub names a loss if it then hears of an edit, as a gateway does. A 503 would lose the listed readings of devices that never retry, for an edit that seldom exists.

Twins do not copy held MQTT messages, as each has its own. So two disks replaced in turn lost them. `/safe-to-stop` now asks that the twin's ticks reach back to the oldest, or that a node confirms the list first.
A broker with no ticks gives no such proof, and there the loss remains.

The tests also showed that, on a broker with no ticks, a dated message from an unknown device waited for a tick for ever. Its stretch is now given up like any other.

At 641e13fd, with a battery's voltage added to every message, `chaos --devices 3000 --window 5 --minutes 3 --seed 16602` passed 16 faults and 5 edits, with a worst wait of 2.3 s.
Its share unheard was 16.5% under `hub-cut`, and under 2% otherwise. That was not traced, or compared with a run without the voltage.

## A cluster of brokers

`experiments/agreed-stretches` has a junior that files a stretch only once its senior's checksum agrees. The first reordered message then counted once. But it was left out:

- With a broker that keeps one order, it failed 4 of the fault simulation's 15 seeds. Three had a first report after 1.55 to 2.15 s, where 1.5 s is allowed. One lacked a reading, for a cause that was not found.
- It cannot be the whole mend. A junior that takes over goes by its own order, so a message that the senior dated before it died counts again.

Checksums say that two stretches differ, and not by which messages. So hubs now match messages, in `agreement.py`.

| Option | Verdict |
|---|---|
| The senior files, and mirrors digests with its readings | A senior that dies or pauses between its sync and its frame has filed what the junior then files too |
| The junior always leaves the dating to a senior that ticks | With one broker, every cut would make the junior's reports thin, and a long one would name readings that had counted |
| **Propose, wait for the twin's copy, decide**, as for keys | One more round trip. Both hubs file every message, under one date, so a proposal outlives its hub |

In a cut there is no round trip, so ticks carry the checksum of each proposal that was decided unchanged. A junior files what its senior dated alike, which with one broker is everything.

`test_agreement.py` delays each message to each hub by up to 3 s, under the simulation's faults. These were wrong at first:

| Fault | Mended by |
|---|---|
| With three hubs, two that had a message under one tick took each other's proposal, and missed the third's decision | A message matches one offer of each twin, and decisions go first |
| A hub left an adrift message to a twin that had passed its tick, but got it later and failed: 1 seed of 12 | Cover must reach as far as hubs have been apart |
| A steady sensor's next message took the offer for one that had been withheld, or a dead twin's last proposal. That passed for a longer delay, and 154 of 228 counted | An offer belongs to the nearest equal message |
| Widening the margin after a gap left a band that was neither sure nor doubtful: 10 seeds of 150 counted twice | That band is doubtful |

Two limits are left, each with a harmless twin in that file. After a gap in its stream, with no twin that answers in time, a hub cannot tell a message that was held for it from a steady sensor's next, unless it is
no further out of order than others have been. Nor can it after a minute. In a cluster, a hub that restarts names some messages that its twin has counted: up to 7 of a steady 228.

A second reader (a model) then sent a few equal messages under one fault, and 13 of 302 schedules counted one twice. With one broker, none of 330 did.

| Fault | Mended by |
|---|---|
| In a cut, the junior trusted the checksum of a proposal that the senior then moved | Only a decision that moved nothing is told |
| After a quick reconnection, the twin waited 2 s for the old connection's next tick, too long to be asked | A hub's new connection ends the wait for its old one |
| A hub that had withheld one message passed over the offer for the next | A message that the twin lacks at its tick is doubtful all the same |
| That alone counted 94.8% of a steady sensor's messages, as one old offer cast doubt for a minute | An offer withholds only one message |
| Two hubs that had both restarted waited for each other at one tick, and gave up together | Until they have had two orders, a proposal for that tick is the twin's answer |

Waiting twice as long for the twin lost: late decisions passed for longer delays, and 223 of a steady 228 counted. So did taking later proposals as answers once orders had differed.
Before the last mend, none of 1,700 fresh small schedules counted twice, and 1 of 30 long ones with distinct values did. After it, none of 100 did, nor of 60 with equal values.
Those 60 have four faults in a minute and at most three values. They counted 97.8% of messages and named the rest. Before, the first 40 counted 98.8%, and one counted twice.
With one broker, 40 such runs counted every message, and the worst first report took 0.8 s, both before and after.

The price is a hash of each undated message, and two minutes of digests in memory. `hubs.py --undated --devices 100000 --rate 10000 --windows 3`, on three cores of a busy machine, in turn:

| Commit | µs a message | MiB at most | Last report |
|---|---|---|---|
| 257de736, before | 45.1, 43.3, 44.5 | 391, 456, 372 | 1.1 to 1.3 s |
| 23a53012 | 47.8, 46.3, 47.7 | 455, 553, 444 | 0.9 to 1.2 s |

## A revision with fewer periods

The outside ledger (`failures`, seed 7401, at 18cc193b) saw an undated device's `observed` fall from 2/3 to 1/3. No reading was lost or moved: both hubs' logs have three, at 4.43, 5.31 and 5.83 s of a 6 s window,
since posts had waited through faults. The first mean is that of two of them, and the second that of all three. Jitter was allowed for only if *every* reading was within one period of its place.
So two readings in the last period filled two periods, and three filled one. A hub now counts the most periods that its readings can fill by moving one period, which no further reading lowers.

Three cases are left. Pole gateways keep the old rule. Twins that are apart report different sets, and the larger wins until they meet. And a sensor with two readings more than its window has periods is fast, so it gets no allowance.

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
| Matched messages, and copies across a close | 3,000 devices, `--window 5 --minutes 3 --seed 1`, with the four hub faults, at 0e24583d before its last rebase: passed 15 faults, worst wait 0.8 s. With only `hub-cut`, for 0.8 minutes, 15.0% were first unheard, and 17.7% at 257de736, before either change |
| The later mends of matching, periods and cover | 1,500 devices, `--window 5 --minutes 2.5 --seed 1`, on two cores, at fdcc1e91: passed 13 faults, worst wait 1.3 s. With only `hub-cut`, for 0.8 minutes, it passed with 20.3% first unheard, and with 19.9% before the matching's mends |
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
- [Expected failures](checks/expected-failures.md): a copy across a close, a revision with fewer periods, and held messages on a broker with no ticks.
- No release has hubs, so none has been upgraded from one. `--fault roll` restarts the same code.
