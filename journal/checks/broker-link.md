# The link to the broker, and undated messages

A model tester checked the [fixes to the link](../broker-link.md) and to [undated messages](../undated-messages.md), with separate processes and real brokers. Each case ran once, unless it says otherwise.

## What held

| Case | Result |
|---|---|
| Two hubs are upgraded in turn from 0.4.0.dev3. Then one at a time is killed, paused, cut off or stalled. Half of the messages are undated | Every confirmed message is exact in its window, on Mosquitto (1,040) and on RabbitMQ |
| A gateway is upgraded with a queue, meets the same faults, and goes back | Every dated message counts: 480 on Mosquitto, and 500 on RabbitMQ. Undated ones that waited are withheld, or count within the stated 3.5 s, as in the release |
| A gateway is upgraded with 900 messages queued, on a link of 400 kbit/s | All 900 count |
| 400 messages a second overflow a running gateway's queue | The overflow is named, and the gateway catches up. It made 27 connections |
| 40 fresh simulated schedules, with one fault at a time | All count |

## Finds, all fixed

- [A slow link made gateways and hubs drop QoS 0 messages](../bugs/slow-link-drops-qos-0-messages.md). The release did not.
- [Bursts put off a gateway's deadline](../bugs/bursts-put-off-a-gateways-deadline.md).
- The tests' RabbitMQ opened its ports before it had loaded its users. Two tests failed by that in one of four runs on busy cores. The fixture now waits for the end of its start.

## Changed tests

- `test_queues.py`, the overflow while a gateway is away: it had stopped checking that a broker with marks is never called unchecked. That is restored. Its other changes demand more, or keep the overflow that they test.
- `tests/hub/world.py` now runs the real session and upkeep, which is stricter. `break_link` takes the real time to retry, under the same assertions.
- The changes to `test_twins.py`, `test_broker.py`, `test_upkeep.py`, `test_retained.py` and both `test_inputs.py` are as strict as before.
- The simulated bursts have one value, since two of them could give one stamp two values. No assertion changed.

## Leads, by reading

- QoS 0 messages that are on their way when a gap is mended are lost, and not named. By MQTT 5, a gateway's queue of over 1,000 can also crowd them out at Mosquitto.
- A running client that has used MQTT 5 never goes back, so it needs a restart if its broker is replaced by an older one.
- A gap that spans the wrap of packet ids can turn the watch on ids off for that connection.
- Not tried: a change of `inputs.toml` on real hubs, a cluster of brokers, TLS, and a broker's restart.
