# Undated messages: proof in place of guesses

## The problem

Both hubs date each undated MQTT message by ticks, and nodes cannot take a reading back. Hubs guessed in four places, and testers broke each guess with one broker and no death.

| The guess | What replaces it |
|---|---|
| A twin that dated the same ticks has the same messages | A hub files all that it can date. It lets go of any other reading only if its log has the same sensor's same value from that part of the stream, each standing for one (`withholding.py`). A span only ends the wait |
| Ticks with no number missing were on time | A stretch needs proof of when it was over (`ticks.py`) |
| Equal messages in a tick are one | A message is its digest and its count among equal ones (`agreement.py`), and equal readings get stamps 1 ms apart |
| Twins read a message alike | They share which settings are in force (`regimes.py`) |

## Proof that a stretch was over

| Option | Verdict |
|---|---|
| Each tick says when the earlier ones were confirmed | It changes the tick, which a twin of level 4 then drops |
| Only the time at which the hub reads the stretch's end | A hub that is behind, or returns, could date nothing |
| **That time, or the number of a publisher's next tick, which is sent only once the last is confirmed** | No new field, no delay for a hub that keeps up, and one tick more for one that does not |

The proof may come up to 1 s after a window's close. In calm it comes within 0.5 s, and a loop may be held for 0.25 s. A shorter limit would withhold sound messages whenever a lone hub is busy at a close.
So a stall of all hubs' links that ends within that second can still put its messages in the earlier window. Before, the error could be 10 s.

## Ticks or a lease

The other design has one hub date under a lease from the nodes, while its twin holds copies until it has that hub's record of each.
It would end the matching across two orders. But dating would stop while the nodes are away, and for a lease's length after each death. Messages of that time would still need ticks, or be withheld.
It would also need the same proof against stalls. So ticks stay.

## A change of settings

| Option | Verdict |
|---|---|
| The restarted hub holds messages until its twin has the same settings | Its queue has messages that the twin filed by the old ones, and dated messages have no digests to match |
| Give every message a digest | A hash and a record for each dated message, at all times, for a rare event |
| **Both read by the settings in force, and change at an agreed tick** | The restarted hub parses each message twice until then |

The settings in force decide only the sensors to which they give a reading. So a new field, a declared unit or a wider topic counts as soon as one hub has it.
A twin that has been silent for 5 s does not hold a change up, and learns of it when it returns.

## Beside a twin of level 4

Ticks keep the released form unless they carry checksums, and those are sent only while no such twin ticks. The new hub waits for no agreement, and files by its own ticks as the old one does.
With one broker both give the same stamps. With a cluster they may not, unless the old hub has seen two orders within a day and its name sorts last. It then leaves the dating to the new one.
The old hub still misdates a stall, and does not know which settings are in force.

## Checks

`test_undated.py` puts each of eight faults at six steps around a close, on either hub, and runs seeded schedules with stalls, bursts and dropped packets.
Each of eight mutants failed tests there or in `test_broker.py`: a stretch always on time, any or no reading taken for a match, no stamps apart, no regime, no watch on ids, no deadline, and cover without a hub's own ticks.
Of 200 fresh schedules with one fault at a time, two named a reading that had counted: the hub had crashed before it looked for it. So the log now keeps where such readings lay.
In 150 schedules of up to 20 equal messages, 0.05 to 0.2 s apart, in two orders and under one fault, none counted twice. Of 1,512, five were named and the rest counted.

## Still wrong

- A stall of all hubs' links that ends within 1 s of a close, as above.
- A restamped copy across a close counts twice if twins are apart. [Both mends](hubs.md#a-copy-across-a-close) need the nodes to take a reading back.
- With a cluster of brokers, `uncounted.csv` can list a reading that counted, and a steady sensor's late message can pass for its next.
- A message that lies at the very tick of a change of settings, and that a cluster gives in two orders, has two meanings.
