# How a gateway counts readings

## Jitter and faster sensors

**Problem.** A period's first reading stood, and others vanished uncounted. With stamps 150 ms either side of the
second, 22% were lost. A 2 Hz sensor was called exact on half its readings.

| Option | Result |
|---|---|
| Widen the 50 ms rule: a second reading late in a period moves to the next | Argued, not built. A 2 Hz sensor's last reading would move into the next window, so its exact average would be of the wrong ten seconds |
| File strictly by stamp, and average all | Argued. A sensor that ticks on the boundary has nine readings in a quarter of its windows, so nearly every district is partial for ever |
| **Keep every stamp, and spread readings over periods at the close.** Only a reading just before the window's end, after exactly a full window, is carried over | 100% counted and 30 of 30 windows exact, live. Rates of 1.3 to 25 Hz equal the plain average by stamp |

The price is a stored window of 4 KB in place of 2.5 KB. The report needed no change: a count is now of periods.
The centre takes no second report of a complete sensor, so a faster sensor is held back from complete until its own
gaps say that no more is due. What still comes later is counted and named. That test was too weak:
bugs/exact-omits-faster-sensors-reading.md has the one that replaced it.

## The wait at a close

A close waited 150 ms whenever a reading was missing. With 2% radio loss that is every window, though a lost reading
never comes. It now waits for the longest overrun of a period's end that it has seen in six windows, plus 20 ms.
Waiting only for the last period was the alternative, but one window in five loses a reading there too, and the centre
waits for the slowest of 800 gateways.

`benchmarks/gateway/hearing.py`, 300 windows of 50 sensors with 2% loss: the mean wait fell from 150 ms to 1 ms, all of
it in the first two windows. CPU for a window, three runs each, alternately, on a quiet machine:

| Datagrams | Loss | Old hearing, µs | New | Old closing, µs | New |
|---|---|---|---|---|---|
| One a second | 0 | 298–530 | 312–409 | 139–202 | 140–169 |
| One a second | 2% | 433–479 | 390–402 | 1,111–1,204 | 1,097–1,123 |
| One a reading | 0 | 4,337–5,518 | 4,027–4,961 | 184–286 | 228–323 |
| One a reading | 2% | 4,359–5,123 | 4,083–4,995 | 1,257–1,485 | 1,320–1,731 |

The first attempt cost 60% more to hear in the second row, because it indexed away silent sensors' rows.

## Slow sensors

With 64 devices that each sent every five minutes, 12 of 16 gateways were silent. A field for sensors that are not yet
due would have had to pass through the block to the alerts. An empty report says the same with no new field, so a gateway
sends one until every sensor is overdue by the median of its last three gaps. Live, none was silent once each had heard a
device. With 300 s windows, smoke was told at the first close after it began.

## Floods

A datagram of 16,000 readings was filed at once, and could open and report 400 windows. Limiting a datagram's size
would have broken sensors that hand over a backlog. Messages are now cut into pieces, each sender has an allowance of
work a second, and the rest waits in a round-robin queue. Work is counted, not timed, so tests are deterministic.
Against 500 datagrams of 64 KB a second from one sensor, in four shapes, every window arrived within 0.18 s with all
490 of the other sensors' readings. The shape with 7,000 names took 183 MB, until names counted toward the queue's size.

## Wrong clocks

After a 3 s error for 90 s, 28 reports were withheld for good.

| Option | Why not |
|---|---|
| Ignore a jump, and go on by the monotonic clock | It stands still while a machine is paused, so a right jump would be ignored and wrong windows sent as trusted |
| Journal raw datagrams until the clock is verified | 130 MB a day, and a second store |
| Release the reports as they are | False wherever the sensors share the gateway's clock |

**Chosen.** Under an unverified clock a window keeps its readings, and each sensor's lag. Once a clock of the same boot is
verified, the difference of origins is the error. gateway-clocks.md says which readings can then be placed.

A sensor's own slow clock cannot be told from a delay in transit. So it is always a notice, and a suspicion only when most
of its siblings are on time.

## Readings rejected for their value

With frost read as −3276, part-filled sensors held 0.49 at 0.95, and districts 0.01: the readings that get through are
biased, by about 1.3 usual steps for each one rejected. A term of 1.5 steps, shared by all such sensors, gives 1.00 for
both, with sensors' bounds 0.33 °C wide in place of 0.11. Cutting off PM2.5 from above gave the same, from 0.46 and 0.08.
The centre already adds what one gateway's sensors share as standard deviations, so a term across gateways was dropped.

## Sensors at their floor

With 95% of PM2.5 readings at zero and 20% lost, districts held 0.90 to 0.97 at 0.95, and one moving sensor among 39 flat
ones held 0.73. Rehearsals on flat sensors have no error, and drew the calibration to its least.

| Option | Districts | The moving sensor | Mean sd of a sensor |
|---|---|---|---|
| As it was | 0.947 | 0.73 | 0.0037 |
| Cut large errors less when most are zero | 0.947 | Not run | 0.0038 |
| Leave flat sensors out of the window's roughness | 1.000 | 0.78 | 0.0099 |
| Rehearse no flat sensor | 0.997 | Not run | 0.0102 |
| **Rehearse at most three flat ones for each moving one** | 0.989 | 0.97 | 0.0077 |

The 64 runs on synthetic cities did not change.

## Checking a report

With 2% loss a check took dozens of NumPy calls of a microsecond each. Sets of sensors are now bytes and integers, and LAPACK
factors the packed triangle as it comes: 10 µs, and 29 µs at 15% loss against 84. Checking many reports in one array
might reach 4 µs, which would save 0.1 core-seconds a window at a million sensors. It was not built.

## MQTT

Acknowledging only after the spool is synced would lose nothing in a crash, but Mosquitto has 20 messages in flight,
so a gateway would get 20 a window. Messages are acknowledged at once, and long windows are saved every 10 s. A
persistent session hands over its queue with no mark of age, so undated messages are dropped until a round trip to the
broker passes quietly.

## A pole's install

Extras can only add to a package, so the pole has a second project file over the same sources. With Typer it took
156 MB. The gateway now parses its own options: 130 MB, of which NumPy is 73 and pip with setuptools 27.
