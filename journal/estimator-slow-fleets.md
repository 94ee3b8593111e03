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
| 1 + 200 / sensors heard (chosen) | 0.95 to 1.00 | 0.88 to 1.00 |

Publishing unknown would keep the promise too, but would leave such a fleet with no hourly values. District bounds still
fall short in 6 of the 32 runs, five of them smoke. The right cure is a model of its own for sensors that take turns, and
it was not built. Alerts do not depend on this, since they judge such a fleet by the readings in the span.
