# A check of what hubs hold, bound and take up

A model tester read the fixes in [hub-holding.md](../hub-holding.md), and ran three nodes, hubs and Mosquitto as processes, on three cores that others shared.

## Finds

- [Large posts starved each other, and kept live ones out](../bugs/large-posts-starve-on-a-hub.md). The fix for posted backlogs had caused it. Fixed.
- [No hub was safe to stop once a source was removed](../bugs/no-hub-is-safe-once-a-source-is-removed.md). It was known, and still open. Fixed.
- Two tests of adoption took a refused `apply` for a made edit, and one failed by chance once. They now repeat it until it succeeds, as does a third test that could have met the same refusal.

## What held

Each ran once.

| Trial | Result |
|---|---|
| Twelve earlier testers' scripts | 11 passed. The twelfth is the removed source, which passes now |
| Under load: five broken bundle files, a hub added, one retired, one wiped, and a unit set | 100 of 100 results were exact and right |
| Messages that 0.4.0.dev3 held for a unit, through a rolling upgrade | 120 of 120 |
| 16 requests that offer HTTP/2 or another protocol, or are malformed: byte by byte, pipelined, compressed, by curl | Each got the right status, and the sound ones counted |
| Ten odd messages by both inputs, then 300 of 20 KB by MQTT | No traceback, and the next reading counted within 2 s |
| The simulated tests of holding, with no time at all for a held message to be read again | 87 passed, so a slow machine does not fail them |

## Changed tests

- `test_a_surplus_that_found_no_room_crowds_out_no_other...` was removed. It asserted a drop that no longer happens. Its successor is stricter about the outcome, as each message must count or be exported whole.
  It has only MQTT messages, so no test sends posts to a hub with no room.
- The other changes are renames, or follow a new interface. None is less strict.

## Leads

- After a hub was added and another wiped, `uncounted.csv` had two readings whose windows were exact and right. So the site was unhealthy without cause. Not repeated.
- With three hubs, `status` gave 62 waiting messages for one hub and 40 for another, when about 40 had been sent. Relayed copies are probably counted twice.
- By reading: equal undated readings under one tick are set apart only within a held batch, so those of two batches may be merged when a setting comes.
- By reading: large form bodies are decoded on the event loop, before any limit of the queue.
- By reading: one node that has not heard of a renewed token makes `/readyz` come and go.
