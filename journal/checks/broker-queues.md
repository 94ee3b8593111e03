# A second reading of the tests of brokers' queues, and of means

By a model tester who did not write 93ad37cb, ae39a229, a4b95204 or e6eaedb1.

| Change | Verdict |
|---|---|
| `test_freshness.py` has a new model (93ad37cb) | Stricter. It drives the real prober, keeps the limit of 2.5 s, and adds a queue that lags. With the old rule of one answer, 16 of those 24 cases fail |
| Its QoS 0 test probes at 4 s, and not 2 s | Justified, as a first proof now needs 2 s of quiet. It fails if jams are ignored |
| One case without marks is exempt from the limit on age | A real loss of availability, which fails closed and which [the decision](../broker-queues.md) states. The bound is still checked there |
| A busy topic's test queues 300, and not 600 | Justified. With 600, one run in three met the older limit of 100 readings a second for a sensor, as its windows last 1 s. That loss is named |
| A retained case is skipped on RabbitMQ | Justified. It is new there, and still runs on Mosquitto |
| Twin of a running mean: a fast sender (a4b95204) | The inputs are equal, though by construction, as no sender is modelled. The twin is harmless, and another test asserts the correction |
| Twin of a running mean: a slow clock | The message and all clocks are equal, and the twin is harmless. The test fails if a mean does not give way |

The tests of an overflow, a lost session and a shared subscription each fail without their change.

Withholding without marks is needed: only a mark or a long quiet shows that RabbitMQ's queue is read. So a harmless restart can make `status` unhealthy in two ways.
An undated message may come before the first quiet. Or 1,000 to 2,000 messages may wait under a higher limit, without marks or at the first start after the upgrade.

## The tester's fixes, and means, on real processes

By another model tester, who did not write 50cf0ac0, f9ebfd3b or 19c59665. Each case ran once, with one node. Exact results were compared with what was sent, and none was wrong.

`test_a_broker_that_is_down_is_not_taken_for_one_that_cannot_jam` now first waits for the connection, which follows the scout. That is justified: its assertion
is the same, and fails if a broker that is down is taken for one that cannot jam. Without the bridge's fix, both cases of its test that have a rush fail.

| Case | Result |
|---|---|
| A gateway goes from ec1130d2 to this release and back, 8 s away each time, at level 3 | All windows exact: on Mosquitto without marks, on one that names clients by user, and on RabbitMQ with and without marks |
| A relay refuses MQTT 5, or gives it no answer, and marks are forbidden | All windows exact. With no answer, each start waits 20 s |
| A relay hangs up on MQTT 5, with undated messages and no marks | Two more windows of 4 s are not exact than at ec1130d2 |
| Two gateways on `#` | All exact. RabbitMQ passes `$vicinal/marks/#` to `#`, where a gateway of ec1130d2 counts them as bad messages and stays healthy |
| Mosquitto's clock passes `persistent_client_expiration` | The loss is named. Short of it, nothing is lost or named |
| A bridge is cut for 40 s, and its replay takes over 30 s | Withheld, and nothing misdated |
| A restart early in a window | [A regression](../bugs/stop-early-in-a-window-withholds-the-queue.md), now fixed |
| Running means of 1, 10 and 60 minutes, at level 4 | Each gave way under a higher version, and counted once in its hour, also after a kill, or 145 s late |
| The same at level 3 | They gave way 14 s late. After a restart, or 145 s late, the final one got 422, and the running one stayed as partial, with a bound that missed |
| `mean_end` becomes `mean_start` while the uplink is stalled | At level 4 both means with the shared stamp count in their own windows. The second still got 422, and `status` names it as dropped for an hour |
| The same at level 3, with a kill | Both are only in `uncounted.csv`, and named |

The map's "Known then" and "Known now" (4de73c76) held in Chromium, on a node that was killed through a spell, and with gateways held during an alert.
The tests that 4de73c76, edc49c71 and 7437d6a0 added or changed passed ten runs on busy cores.
