# Limits of bounds, and tests that changed with the search

A model wrote these changes. [Another has checked the three limits](alerts-second-reading.md), which stand. [A third has judged the changed tests](national-and-search.md).

## Three cases that are said to be limits

All tests are in `tests/estimator/test_limits.py`. They replace three expected failures.

| Review entry | Case | Its twin | What is tested in its place |
|---|---|---|---|
| 10 | A shower cools one dead gateway's sensors by 4 °C | The same town with no shower. The sensors, the places and every report's bytes and tick are equal. The twin's bounds hold, and the case's do not | The results are partial with nothing observed, the district is partial, and late data makes them exact and true under a higher version |
| 9 | 200 µg/m³ at one place, which reaches no sensor | The same, likewise | The place is partial with nothing observed, and the other places hold. There is no warning and no correction, since no reading ever shows it |
| 3 | The stated fire in an outage of 40 gateways exceeds the nearest sensors' and places' bounds | None | The run holds from 0.5 to 0.99, with and without places, and nothing is unknown. `test_room.py` holds each district's own bound to the whole source |

To judge: a wider bound could cover 9 and 10 too, as it now covers hot spots and hidden steps. [The trial](../bugs/bounds-exclude-some-unseen-events.md) shows that alerts would then wait, or never clear.

Two expected failures remain, in `tests/estimator/test_steps.py`. Both are delays of a verdict, and neither is a wrong answer.

## Tests that changed

| Test | Change | Why | State |
|---|---|---|---|
| `test_room.py`, widths | The limit for 12 dead gateways' noise districts rose from 2.0 to 2.6, each times 1.25. Five other figures fell | ec1130d2 gave 2.46, and the search gives about 2.8, which is what a stated source can add there | **Eased** |
| `test_kinds.py`, a source widens only the upper side | It runs with the room, not without | The term that it tested without the room is gone. Its limits are as on ec1130d2 | The prototype's easing is undone |
| `test_kinds.py`, lone silent sensors | The weak source that it compares with is 5, not 1 | With 1, the town's own spread passes for a source of over the stated strength. Its limit is as on ec1130d2 | The limit is restored, and **the input changed** |
| `test_search.py`, a live sensor rules out a source | The prototype relaxed it to any gain at all | It is new. One live sensor among 48 gains 8% here, and nothing on ec1130d2 | **Still weak.** The slow twin beside it is the strict test |
| `test_bounds.py`, a front at the edge | It leaves out all the room, where it left out that for narrow sources | They are now one search | Changed |
| `test_footprint.py` | Two tests went with `plume.footprint`. The third is in `test_search.py` | The slow twin replaces them | Changed |
| `tests/places/test_interpolator.py`, three tests among 40 thermometers | Their limits now apply to the rows that alerts go by. Published upper ends may be 28 °C, where they had to be under 22 | Room for hot spots that no sensor shows | **Eased** |

Also to judge: [a place's verdict leaves out that room](../places.md#hot-spots-that-no-sensor-shows), so it can be `under` while the published bound is not.
