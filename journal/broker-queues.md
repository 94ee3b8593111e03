# When a broker's queue is read, and whether it lost anything

## The problem

A gateway must know how long a message may have waited, to date one that has no time, and to give up a former session. It probed with an
UNSUBSCRIBE, and took room in the broker's window at one answer for an empty queue. That holds for Mosquitto, which has one thread. RabbitMQ's queue
is another process, and sends a millisecond later. [A former queue was abandoned](bugs/former-queue-is-abandoned-on-rabbitmq.md), and
[a backlog was misdated](bugs/rabbitmq-queue-is-published-in-a-later-window.md). Nothing noticed [an overflow](bugs/broker-drops-a-dead-gateways-messages-unnamed.md) either.

## Proofs

| Option | Verdict |
|---|---|
| A mark, which the gateway publishes to its own session | Chosen first. It holds for any queue that keeps order, at any rate. It needs the right to publish |
| Room through a quiet time of 0.35 to 2 s | Chosen beside it, so that a quiet topic needs no marks. On a busy one without marks, the gateway asks for a wide window and holds its acknowledgements to make that time |
| The old rule, for a broker that says it is Mosquitto | Not built. `$SYS` may be forbidden, and a proxy may have a queue of its own |
| The most messages ever in flight, taken for the window | Not built. Mosquitto 2.0.11 exceeds its window after a resumption, so a full one would seem to have room |
| A second session with no queue, as a witness | Not built. It doubles the traffic, and a steady device repeats its bytes |
| A new subscription identifier of MQTT 5 as the mark | Not built. A broker may add that on delivery, and not on queueing |

A scout with another name tries marks first. So a broker that hangs up on a forbidden topic never drops the real session.

## Overflows

| Option | Verdict |
|---|---|
| The scout's mark, sent just before the session connects | Chosen. A full queue drops it, and a later mark shows that. It works at any limit |
| A mark sent after connecting | Not enough. The first messages in flight have already made room for it |
| The usual rate times the absence | Not built. A power cut that also stops the devices would raise a false alarm |
| The broker's count of dropped messages | Not built. It counts every client's |
| A will, at the head of the queue, for brokers that drop the oldest | Chosen too. A scout sends it after a clean stop. No will need follow a takeover or a broker's crash, so a missing one counts only beside 10 queued messages, or 100 if the gateway outlived the connection |
| A mark published just before disconnecting | Not built. It would be in flight, and a broker need not drop from there |
| Filling a scout's queue, to measure the limit | Not built. It costs as many messages as the backlog, and limits can differ by client |
| A length near 1,000 | Kept for what comes before the will, and where marks are forbidden. It is a guess |

A broker that names its clients by their user gives the scout the session. What the scout is sent made room for its mark, so no overflow was named, even at 1,000.
The scout now fills that room first. Live messages can then be dropped from a queue that is within 20 of its limit, until the session connects.

## A bridge's slow replay

The doubt outlasted 30 s only for 1.5 times the usual traffic, so a link that was 15 to 45% faster than its devices had messages counted that were 86 s old or more. The factor is now 1.1.
So that more devices do not keep the doubt up for ten times the outage, it also ends once twice the outage's usual messages have come beside the usual ones.
A link that is no faster than its devices gives the times of a bridge that kept no queue. To withhold there would be to withhold for ever, so that is a limit.

## What failed

- A mark every second slowed the drain of a narrow window. In the model with one message in flight and 60% load, the bound was 16.1 s old after 55 s, where 2.5 s
  is allowed. Doubling the gap behind a waiting mark gave 4.5 s. Quadrupling it, only once that mark's probe has been answered, passes.
- Without marks, a restart on a topic with 60 messages a second withheld about 9 s of live readings, as the gateway first held its acknowledgements in a window of 20. It now widens first if the rate would fill that.
- Without marks, and while acknowledgements wait 10 s for the nodes, a device that sends every 7 s has some readings withheld that the old rule counted.

## What was run

`tests/gateway/test_queues.py` and `test_retained.py` run on Mosquitto 2.0.11 and on RabbitMQ 3.10.8 and 4.2.5. No other broker, and no cluster, was tried.
