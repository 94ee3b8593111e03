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

## What is left

- A post with a key that reaches both hubs while they are cut apart counts twice. The nodes could be the witness.
- A close holds its whole window in memory: 1.9 GB and 4.2 s for 12 million readings. Blocks are sorted by key, so it could go by ranges.
- Each round costs about a millisecond, which is most of HTTP's cost at 10,000 a second. A connection for each post adds about 50 µs without TLS.
- LoRaWAN, batches of several devices or times, and messages with a changing text take the parser.
- Undated messages that no hub could date cannot be released, as a gateway's can.
- `replay` makes groups' reports with `Aggregator`.
- `vicinal chaos --devices 50000 --minutes 7 --seed 1` failed once in 952,000 messages: an undated post whose retry got 422 counted in the next window.
  Its first attempt probably waited at a paused hub, and was read after `WAKING_S`. That is not verified. A hub should refuse such posts until its sockets are drained.
