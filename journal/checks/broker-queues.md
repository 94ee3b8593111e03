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

The tester's fixes have had no second reader. With them, `test_a_broker_that_is_down_is_not_taken_for_one_that_cannot_jam` first waits for the connection, which now follows the scout.
