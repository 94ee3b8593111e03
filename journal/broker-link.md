# The link to the broker

## The problem

Mosquitto drops any packet, even an answer, for a client that has `max_queued_messages` unsent. A dropped message still counts as in flight,
and comes again only on a new connection. Hubs and gateways both took TCP to mean that every request is answered and every message arrives.
Testers found nine ways in which that lost messages or hung a client.

## The rules

Both clients go by `gateway/inputs/packet_ids.py`.

- A request that has no answer in 10 s ends the connection, once a later request has had one. Until then it may only be [held up](bugs/slow-link-drops-qos-0-messages.md).
- Mosquitto numbers a session's messages in order, and uses up an id for each that it drops. At a gap, the client takes nothing more, acknowledges what came before, and connects again. The stream then goes on in its order.
- A gap within a connection's first 100 messages cannot come from a full socket. It is a full queue, and is named. That needs no marks.
- A broker that goes back to an earlier id is not judged by its ids.

| Option | Verdict |
|---|---|
| Ask for under 1,000 in flight, so that no packet is dropped | No. The queue behind that has 1,000 places, so a burst of 2,000 would be lost for good |
| Go on after a gap, and fetch the missing messages later | No. They would come after later ticks, and so could not be dated |
| Close, then connect again | No. A broker allows an absent client less, and could drop new messages in between |
| **Connect again while the old socket is open** | The broker may not have read the last acknowledgements, so repeats are told by id and a hash of the payload |

Following the ids costs about 1 µs a message, on a busy machine. No whole benchmark was run.

## Ticks on their own connection

A hub's ticks were confirmed behind up to 60,000 readings, so a hub that was behind stopped ticking. They now use the second client id, which only the scout had before.
A broker that names clients by their user allows one connection. So the ticker connects first, and then pings once the session has connected. With no answer, ticks go on the session's connection, one at a time.

## One client or two

The aim was one client. They share the rules above, the topic, the password's renewal and `tests/gateway/test_both_clients.py`, but there are still two.
The gateway's Paho client is tied to its probes, its former sessions and its retained copies, and about 300 tests rest on the order of those events. Replacing it beside these fixes would have hidden which change broke what.
The steps that remain:

1. Check that `mqtt5`, which is compiled, installs on the poles that `test_pole_install.py` covers.
2. Move `hub/connection.py` and `hub/packets.py` below both, and add UNSUBSCRIBE.
3. Replace `Link`'s client and thread by a `Connection`. Its `events` and `room` then go, as does the override that drops properties.
4. Give gateways the ticker's second connection for the scout, and delete `marks.Scout`.

Gateways' probes stay on the session's connection by design: their place among the messages is what they prove.

## The simulation

`tests/hub/world.py` runs the real `Session` and `Upkeep`, each hub on an event loop that the test steps. `simulated_broker.py` speaks MQTT 5, and can stall, drop packets, hang up and overflow.
The rounds and the link between twins are still the simulation's own.
