# Small fleets that are slower than the window

## The problem

64 devices that each sent once in one to five minutes, on a site with 10 s windows, broke the second promise. Their 95%
bounds held 77 to 82% of sensors' truths and 46 to 84% of districts', in calm air as well as through a rise. Networks of
200 and more held 99%, even with seven sensors heard in a window, because they pool their sensors into clusters. Without
clusters, few sensors are ever heard together, so the kernel is poorly fitted and a hold-out has almost nothing to hide.

## Options

Networks of 16 to 100 sensors sent every 30 to 300 s, while PM2.5 went from 12 to 72 µg/m³ in 200 s or the temperature
rose by 3 °C in ten minutes. The last two rows are 32 runs each, on seeds of their own.

| Variance times | Sensors held | Districts held |
|---|---|---|
| 1, with under 12 sensors heard | 0.77 to 0.82 | 0.46 to 0.84 |
| 1 + 70 / sensors heard | 0.91 to 1.00 | 0.86 to 1.00 |
| 1 + 200 / sensors heard (0.2.0) | 0.95 to 1.00 | 0.88 to 1.00 |

Publishing unknown would keep the promise too, but would leave such a fleet with no hourly values. District bounds still
fall short in 6 of the 32 runs, five of them smoke. Alerts do not depend on this, since they judge such a fleet by the readings in the span.

## A model of its own

The factor hid the real fault, which was the means: they were off by up to 16 µg/m³, under bounds up to 2,000 wide. The kernel is matched
to differences between sensors in one window, and its solver drops an interval that a sensor mostly missed. Such a fleet has neither.
But it has few readings, so `small_network/turns.py` conditions on the newest 320 exactly, and fits 56 powers to them by likelihood, two
steps a window. The factor is gone.

At first one run of 14 held only 93% for districts, just after a steep rise. The history merges windows into blocks, and a lone reading was
taken for its block's mean. With the variance of that added, the run held 100%, and its error halved.

Nine paired runs of `benchmarks/accuracy/turns.py`, on all three generators, with fronts, fires and outages (seeds from 1000):

| | Sensors' score | Districts' score | Districts' error | Runs whose districts hold |
|---|---|---|---|---|
| Temperature | 3.03, 1.05 | 1.78, 0.59 | 0.105, 0.039 | 7, 9 |
| PM2.5 | 63.5, 14.8 | 23.6, 7.6 | 1.32, 0.55 | 7, 9 |
| Noise | 31.9, 21.6 | 14.3, 10.0 | 1.12, 0.90 | 8, 9 |

Each cell has the factor first, then the model. On 32 fresh runs (from 940000) every district result held at all four confidences, and
sensors' noise fell short in one. 12 to 17% of results are still unknown, mostly by the rule for a window in which no sensor is heard.
