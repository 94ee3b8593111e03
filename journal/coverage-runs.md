# Every run that missed

The output of `python -m benchmarks.accuracy.coverage`, for `baa81d7` and seeds from 50000. Each campaign was run once. A run is named by
generator, scenario, gateways, minutes and seed. `coverage-runs.csv` has the worst result of each run of the first generator. This file has
the misses of earlier estimators at `ecf6052`, and at `4283314` for the one that left no room for a fire.

| Run | Cause |
|---|---|
| `synth-inside` 50104 | The fire's smoke exceeded the room for six minutes, in three gateways of one district. `ecf6052` misses this run too |
| `varied-front` 50065 | Noise lay below the lower bound in three gateways, for six minutes. Why was not traced. `ecf6052` misses it too |

# First generator

210 runs, 5763 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 15 | 15 | 15 | 15 | 15 | 15 | 3.7% | 13.1% |
| cold | 15 | 15 | 15 | 15 | 15 | 15 | 0.1% | 0.0% |
| faulty | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| front | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| gaussian | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| heat | 15 | 15 | 15 | 15 | 15 | 15 | 0.1% | 0.0% |
| inside | 15 | 15 | 14 | 14 | 15 | 14 | 0.0% | 0.0% |
| long | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| radio | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.1% |
| scattered | 15 | 15 | 15 | 15 | 15 | 15 | 0.7% | 0.9% |
| smoke | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| substation | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| unseen | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.1% |
| upwind | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| all | 210 | 210 | 209 | 209 | 210 | 209 | 1.4% | 1.9% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 210 | 97.5% (0) | 99.4% (0) | 99.6% (0) | 99.9% (0) | 1.9% |
| district noise leq | 210 | 94.7% (0) | 98.7% (0) | 99.1% (0) | 99.8% (0) | 1.9% |
| district noise sum | 210 | 97.5% (0) | 99.4% (0) | 99.6% (0) | 99.9% (0) | 1.9% |
| district pm25 avg | 210 | 99.6% (0) | 99.9% (1) | 99.9% (1) | 100.0% (0) | 1.9% |
| district pm25 sum | 210 | 99.6% (0) | 99.9% (1) | 99.9% (1) | 100.0% (0) | 1.9% |
| district temperature avg | 210 | 99.1% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.9% |
| district temperature sum | 210 | 99.1% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.9% |
| sensor noise avg | 210 | 93.5% (0) | 97.3% (0) | 98.6% (0) | 99.9% (0) | 1.4% |
| sensor noise leq | 210 | 93.3% (0) | 96.7% (0) | 98.2% (0) | 99.8% (0) | 1.4% |
| sensor noise sum | 210 | 93.5% (0) | 97.3% (0) | 98.6% (0) | 99.9% (0) | 1.4% |
| sensor pm25 avg | 210 | 96.8% (0) | 99.0% (0) | 99.6% (1) | 100.0% (0) | 1.4% |
| sensor pm25 sum | 210 | 96.8% (0) | 99.0% (0) | 99.6% (1) | 100.0% (0) | 1.4% |
| sensor temperature avg | 210 | 96.1% (0) | 98.7% (0) | 99.4% (0) | 100.0% (0) | 1.3% |
| sensor temperature sum | 210 | 96.1% (0) | 98.7% (0) | 99.4% (0) | 100.0% (0) | 1.3% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 68 | 98.6% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 11.4% |
| district noise leq | 68 | 94.6% (1) | 99.2% (0) | 99.3% (1) | 99.9% (0) | 11.4% |
| district noise sum | 68 | 98.6% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 11.4% |
| district pm25 avg | 66 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 10.9% |
| district pm25 sum | 66 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 10.9% |
| district temperature avg | 67 | 99.7% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 11.6% |
| district temperature sum | 67 | 99.7% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 11.6% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 32 | 98.5% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 18.9% |
| district noise leq | 32 | 94.2% (1) | 99.2% (1) | 99.2% (1) | 100.0% (0) | 18.9% |
| district noise sum | 32 | 98.5% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 18.9% |
| district pm25 avg | 32 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 19.0% |
| district pm25 sum | 32 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 19.0% |
| district temperature avg | 33 | 99.7% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 18.8% |
| district temperature sum | 33 | 99.7% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 18.8% |
| sensor noise avg | 146 | 94.9% (1) | 97.6% (0) | 98.5% (0) | 99.9% (0) | 3.3% |
| sensor noise leq | 146 | 94.2% (0) | 96.9% (0) | 98.0% (0) | 99.8% (0) | 3.3% |
| sensor noise sum | 146 | 94.9% (1) | 97.6% (0) | 98.5% (0) | 99.9% (0) | 3.3% |
| sensor pm25 avg | 142 | 99.7% (3) | 99.9% (1) | 99.9% (1) | 100.0% (1) | 3.3% |
| sensor pm25 sum | 142 | 99.7% (3) | 99.9% (1) | 99.9% (1) | 100.0% (1) | 3.3% |
| sensor temperature avg | 141 | 98.7% (2) | 99.6% (0) | 99.8% (3) | 100.0% (0) | 3.3% |
| sensor temperature sum | 141 | 98.7% (2) | 99.6% (0) | 99.8% (3) | 100.0% (0) | 3.3% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| synth-inside-100-30-50104 | district pm25 avg | 288 | 83.3% at 0.9, 83.3% at 0.95 | truth above in 100% of 48 failures; most from minute 4.8 to 10.7 of the loss, in 1 district(s) |
| synth-inside-100-30-50104 | sensor pm25 avg | 8674 | 92.1% at 0.95 | truth above in 99% of 684 failures; most from minute 5.2 to 10.7 of the loss, in 3 gateway(s) |

# `varied`

90 runs, 1511 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 10 | 10 | 10 | 10 | 10 | 10 | 1.1% | 0.3% |
| cold | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| front | 10 | 10 | 10 | 9 | 10 | 9 | 0.0% | 0.0% |
| inside | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| scattered | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.4% | 0.0% |
| substation | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 90 | 90 | 90 | 89 | 90 | 89 | 0.6% | 0.1% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 90 | 98.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 0.0% |
| district noise leq | 90 | 96.8% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 0.0% |
| district noise sum | 90 | 98.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 0.0% |
| district pm25 avg | 90 | 99.7% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.2% |
| district pm25 sum | 90 | 99.7% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.2% |
| district temperature avg | 90 | 99.5% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district temperature sum | 90 | 99.5% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| sensor noise avg | 90 | 92.5% (0) | 97.5% (0) | 98.9% (1) | 99.9% (0) | 0.3% |
| sensor noise leq | 90 | 92.2% (0) | 97.0% (0) | 98.8% (0) | 99.9% (0) | 0.3% |
| sensor noise sum | 90 | 92.5% (0) | 97.5% (0) | 98.9% (1) | 99.9% (0) | 0.3% |
| sensor pm25 avg | 90 | 98.1% (0) | 99.5% (0) | 99.7% (0) | 100.0% (0) | 1.2% |
| sensor pm25 sum | 90 | 98.1% (0) | 99.5% (0) | 99.7% (0) | 100.0% (0) | 1.2% |
| sensor temperature avg | 90 | 98.3% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 0.2% |
| sensor temperature sum | 90 | 98.3% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 0.2% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 45 | 98.5% (0) | 99.6% (0) | 99.7% (0) | 100.0% (0) | 0.0% |
| district noise leq | 45 | 98.1% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district noise sum | 45 | 98.5% (0) | 99.6% (0) | 99.7% (0) | 100.0% (0) | 0.0% |
| district pm25 avg | 45 | 99.9% (0) | 99.9% (0) | 99.9% (1) | 100.0% (0) | 0.6% |
| district pm25 sum | 45 | 99.9% (0) | 99.9% (0) | 99.9% (1) | 100.0% (0) | 0.6% |
| district temperature avg | 47 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district temperature sum | 47 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 20 | 98.0% (0) | 99.5% (0) | 99.5% (0) | 100.0% (0) | 0.0% |
| district noise leq | 20 | 98.2% (0) | 99.7% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district noise sum | 20 | 98.0% (0) | 99.5% (0) | 99.5% (0) | 100.0% (0) | 0.0% |
| district pm25 avg | 20 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 1.1% |
| district pm25 sum | 20 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 1.1% |
| district temperature avg | 20 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.1% |
| district temperature sum | 20 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.1% |
| sensor noise avg | 56 | 92.0% (0) | 97.4% (0) | 98.8% (1) | 99.9% (0) | 0.4% |
| sensor noise leq | 56 | 91.8% (0) | 96.9% (0) | 98.7% (0) | 99.9% (0) | 0.4% |
| sensor noise sum | 56 | 92.0% (0) | 97.4% (0) | 98.8% (1) | 99.9% (0) | 0.4% |
| sensor pm25 avg | 54 | 99.4% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 2.4% |
| sensor pm25 sum | 54 | 99.4% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 2.4% |
| sensor temperature avg | 56 | 99.5% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 0.4% |
| sensor temperature sum | 56 | 99.5% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 0.4% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| varied-front-100-30-50065 | sensor noise avg | 8618 | 92.4% at 0.95 | truth above in 2% of 655 failures; most from minute 1.8 to 7.7 of the loss, in 3 gateway(s) |

# `heldout`

50 runs, 1689 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| front | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| plume | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| scattered | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| substation | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 50 | 50 | 50 | 50 | 50 | 50 | 0.1% | 0.0% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 50 | 99.1% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district noise leq | 50 | 96.4% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district noise sum | 50 | 99.1% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district pm25 avg | 50 | 99.8% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district pm25 sum | 50 | 99.8% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district temperature avg | 50 | 99.7% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| district temperature sum | 50 | 99.7% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| sensor noise avg | 50 | 89.3% (0) | 97.4% (0) | 99.5% (0) | 100.0% (0) | 0.1% |
| sensor noise leq | 50 | 87.4% (0) | 95.8% (0) | 99.4% (0) | 100.0% (0) | 0.1% |
| sensor noise sum | 50 | 89.3% (0) | 97.4% (0) | 99.5% (0) | 100.0% (0) | 0.1% |
| sensor pm25 avg | 50 | 99.3% (0) | 99.8% (0) | 99.8% (0) | 100.0% (0) | 0.1% |
| sensor pm25 sum | 50 | 99.3% (0) | 99.8% (0) | 99.8% (0) | 100.0% (0) | 0.1% |
| sensor temperature avg | 50 | 99.4% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |
| sensor temperature sum | 50 | 99.4% (0) | 99.9% (0) | 99.9% (0) | 100.0% (0) | 0.0% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 26 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district noise leq | 26 | 97.8% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district noise sum | 26 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district pm25 avg | 26 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district pm25 sum | 26 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district temperature avg | 27 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district temperature sum | 27 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 15 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district noise leq | 15 | 97.8% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district noise sum | 15 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district pm25 avg | 16 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district pm25 sum | 16 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district temperature avg | 15 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| district temperature sum | 15 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| sensor noise avg | 35 | 88.8% (0) | 97.3% (0) | 99.5% (0) | 100.0% (0) | 0.2% |
| sensor noise leq | 35 | 86.8% (0) | 95.8% (0) | 99.4% (0) | 100.0% (0) | 0.2% |
| sensor noise sum | 35 | 88.8% (0) | 97.3% (0) | 99.5% (0) | 100.0% (0) | 0.2% |
| sensor pm25 avg | 35 | 99.8% (1) | 99.9% (0) | 99.9% (1) | 100.0% (0) | 0.1% |
| sensor pm25 sum | 35 | 99.8% (1) | 99.9% (0) | 99.9% (1) | 100.0% (0) | 0.1% |
| sensor temperature avg | 34 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
| sensor temperature sum | 34 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 0.0% |
