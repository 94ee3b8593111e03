# Limits of bounds, and tests that changed with the search

A model wrote these changes. **Nobody else has checked them yet.**

## Three cases that are said to be limits

All tests are in `tests/estimator/test_limits.py`. They replace three expected failures.

| Review entry | Case | Its twin | What is tested in its place |
|---|---|---|---|
| 10 | A shower cools one dead gateway's sensors by 4 °C | The same town with no shower. The sensors, the places and every report's bytes and tick are equal. The twin's bounds hold, and the case's do not | The results are partial with nothing observed, the district is partial, and late data makes them exact and true under a higher version |
| 9 | 200 µg/m³ at one place, which reaches no sensor | The same, likewise | The place is partial with nothing observed, and the other places hold. There is no warning and no correction, since no reading ever shows it |
| 3 | The stated fire in an outage of 40 gateways exceeds the nearest sensors' and places' bounds | None | The run holds from 0.5 to 0.99, with and without places, and nothing is unknown. `test_room.py` holds each district's own bound to the whole source |

To judge: a wider bound could cover 9 and 10 too, as it now covers hot spots and hidden steps. [The trial](../bugs/bounds-exclude-some-unseen-events.md) shows that alerts would then wait, or never clear.

Two expected failures remain, in `tests/estimator/test_steps.py`. Both are delays of a verdict, and neither is a wrong answer.
