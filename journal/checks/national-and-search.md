# The search for unseen sources, and national networks

A model tester who wrote neither change read them against ec1130d2, from a40e65e4 to d9ca1592.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| `test_room.py`: the limit of noise districts with 12 dead gateways rose from 2.0 to 2.6 | Eased, and justified. It guards width, not coverage, and seven other figures were tightened |
| `test_kinds.py`: the prototype eased two tests | Both limits are back. One now runs with the room, which is as strict. The other's weak source is 5 instead of 1, against 500, which hides nothing that it is there to show |
| `test_search.py`: a live sensor rules out a source | New, and weak. The test of 4,000 hidden sources beside it is strict, but tries only bells |
| `test_bounds.py`: a front at the edge runs with no room at all | Slightly weaker: it shows that the error term doubles, and no longer that a bound with the stated width's room does. Accepted, since runs with fronts are scored in `test_search.py` |
| `test_footprint.py` is gone | Justified. Its module is gone, and its four runs moved unchanged |
| Five expected failures are gone | Two became passing seeds, and two became [limits](limits-bounds.md). The fifth, that each sensor's own bound holds the source, became a sentence in the guarantees. It has no twin, but the promise is about a run |
| `test_interpolator.py`: three tests now judge the rows that alerts go by | Accepted: their limits stand, and the published rows have new ones. But a place's verdict can be `under` while its published bound is not, so hot spots are mended in results only |
| `test_revision.py`: a district's bound is its sensors' plus the whole source | Justified, and still pinned from both sides |
| `score`, `BlockScorer` and the campaign's tape fail on a `failed` result | Stricter. No scorer became weaker, and the old stories draw the same numbers |
| `docs/guarantees.md`: a source "takes two minutes or more to grow", and a loud event counts "from a minute into the silence" | **Weaker.** ec1130d2 promised both without a pace, though its room grew no faster. A wider bound would cover them, so they are a known issue, with an expected failure |
| `docs/guarantees.md`: steps | Stronger |

## Found

What remains of both is in `tests/estimator/test_source_shapes.py`. Figures are at 0.95 and 847210cd, with ec1130d2's in brackets.

- **A source with a flat top, at one or two dead gateways.** The search takes every source for a bell, whose tail a calm rim rules out. A disc of 120 m and
  150 µg/m³ left districts at 27% (100%). A loud event that stops at the hole's edge left them at 32% (100%), and the run at 69% at 0.8 (94%). This is a regression.
  Drifting plumes and pairs of sources held. The author then added room for such a source in outages of up to 34 sensors, and these cases hold again.
  That took two width limits back to ec1130d2's, which is justified. It also put "bell-shaped" into the guarantees, which is **weaker** in words: a flat source is stated
  only at half strength. At full strength it misses, as it did on ec1130d2. So does half of it at four gateways, at 0.5: 40% (43%).
- **A source that is sudden.** 300 µg/m³ in the second that four gateways die left a two-minute outage at 89% (90%).

## What held

| Trial | Result |
|---|---|
| 38 recordings from a generator of the tester's own: valleys with altitude, a coast with four devices to a district, a plain with half never heard; heavy-tailed offsets, odd periods, fronts; 80 to 900 devices; windows of 10, 60 and 300 s | Every run held at 0.5, 0.8, 0.95 and 0.99, and none had a `failed` result. Young networks of 80 were 14% to 43% unknown. With kinds, scopes and never-heard sensors apart, two groups fell short, of five sensors and of two districts. On the 13 that both releases ran, 1 group fell short, against 15 on ec1130d2 |
| Four more of 1,200 to 1,500 devices in several cells, through `replay` and `score` | All passed |
| 120 towns with a bell at a random silent spot | All 60 that grew for two minutes held in each scope. Five faster ones fell short in a scope, and one of those as a run |
| 46 random changes of gain, with new devices, restarts and slow sensors | All held |
| Three real nodes, with new gains for all sensors in an outage, then restarts or a recut | No unknown, and every bound held. After the recut, ec1130d2 made the outage unknown from the second window on |
| One ec1130d2 node beside two new ones, each killed in turn in an outage | No unknown, all 899 bounds held, and 9,363 versions had one value each |

After the fix (fd458e0a), 47 more towns and three more recordings held as runs. In one of those, with valleys at different heights, the 173 thermometers
that were never heard held only 90% at 0.95.
