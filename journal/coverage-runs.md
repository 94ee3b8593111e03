# Every run that missed

The output of `python -m benchmarks.accuracy.coverage`. A run is named by generator, scenario, gateways, minutes and seed.
`coverage-runs.csv` has the worst result of each run from seed 40000, none of which missed. This file at commit 4283314 has the
misses of the estimator that left no room for a fire.

| Runs | Cause |
|---|---|
| 3 of `inside`, from seed 30000 | The fire's smoke exceeded the room. Sensors' PM2.5 bounds were widened afterwards |
| `varied-front` 30065 | Temperature fell below the bound for a minute as the front passed |
| `heldout-scattered` 30018 and 30048, `heldout-substation` 30040 | Noise errors on both sides were wider than the bounds. Why was not tested, so as to keep that generator held out |
| `heldout-plume` 30012 | One district's noise lay below its 99% bound in 20 of 575 results. Why was not tested |

# First generator, from seed 30000 (commit ddcb8a8)

210 runs, 9112 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 15 | 15 | 15 | 15 | 15 | 15 | 2.7% | 12.3% |
| cold | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| faulty | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| front | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| gaussian | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| heat | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| inside | 15 | 14 | 14 | 12 | 15 | 12 | 0.0% | 0.0% |
| long | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| radio | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.2% |
| scattered | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| smoke | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| substation | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| unseen | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.2% |
| upwind | 15 | 15 | 15 | 15 | 15 | 15 | 0.1% | 0.0% |
| all | 210 | 209 | 209 | 207 | 210 | 207 | 1.0% | 1.7% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| synth-inside-100-30-30076 | sensor pm25 avg | 10249 | 75.5% at 0.8, 85.9% at 0.9, 88.0% at 0.95 | truth above in 100% of 1229 failures; most from minute 5.7 to 10.3 of the loss, in 3 gateway(s) |
| synth-inside-100-30-30076 | district pm25 avg | 215 | 90.7% at 0.95 | truth above in 100% of 20 failures; most from minute 6.5 to 9.2 of the loss, in 1 district(s) |
| synth-inside-400-30-30034 | sensor pm25 avg | 35549 | 91.3% at 0.95 | truth above in 100% of 3108 failures; most from minute 5.0 to 9.8 of the loss, in 8 gateway(s) |
| synth-inside-800-30-30048 | sensor pm25 avg | 65996 | 92.8% at 0.95 | truth above in 99% of 4742 failures; most from minute 6.5 to 11.3 of the loss, in 11 gateway(s) |

# First generator, from seed 40000 (ac9ce2a)

210 runs, 8185 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 15 | 15 | 15 | 15 | 15 | 15 | 2.6% | 11.2% |
| cold | 15 | 15 | 15 | 15 | 15 | 15 | 0.4% | 0.0% |
| faulty | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| front | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| gaussian | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| heat | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| inside | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| long | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| radio | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| scattered | 15 | 15 | 15 | 15 | 15 | 15 | 0.6% | 1.0% |
| smoke | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| substation | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| unseen | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.2% |
| upwind | 15 | 15 | 15 | 15 | 15 | 15 | 0.0% | 0.0% |
| all | 210 | 210 | 210 | 210 | 210 | 210 | 1.0% | 1.6% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 210 | 97.8% (0) | 99.2% (0) | 99.6% (0) | 99.9% (0) | 1.6% |
| district noise leq | 210 | 95.2% (0) | 98.7% (0) | 99.0% (0) | 99.8% (0) | 1.6% |
| district noise sum | 210 | 97.8% (0) | 99.2% (0) | 99.6% (0) | 99.9% (0) | 1.6% |
| district pm25 avg | 210 | 99.0% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.6% |
| district pm25 sum | 210 | 99.0% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.6% |
| district temperature avg | 210 | 98.8% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.6% |
| district temperature sum | 210 | 98.8% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.6% |
| sensor noise avg | 210 | 93.2% (0) | 97.1% (0) | 98.5% (0) | 99.8% (0) | 1.0% |
| sensor noise leq | 210 | 93.2% (0) | 96.9% (0) | 98.1% (0) | 99.8% (0) | 1.0% |
| sensor noise sum | 210 | 93.2% (0) | 97.1% (0) | 98.5% (0) | 99.8% (0) | 1.0% |
| sensor pm25 avg | 210 | 96.9% (0) | 99.0% (0) | 99.6% (0) | 100.0% (0) | 1.0% |
| sensor pm25 sum | 210 | 96.9% (0) | 99.0% (0) | 99.6% (0) | 100.0% (0) | 1.0% |
| sensor temperature avg | 210 | 96.5% (0) | 98.9% (0) | 99.5% (0) | 100.0% (0) | 0.9% |
| sensor temperature sum | 210 | 96.5% (0) | 98.9% (0) | 99.5% (0) | 100.0% (0) | 0.9% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 66 | 99.1% (0) | 99.7% (0) | 99.9% (0) | 100.0% (1) | 10.6% |
| district noise leq | 66 | 95.4% (1) | 99.0% (0) | 99.1% (2) | 99.9% (1) | 10.6% |
| district noise sum | 66 | 99.1% (0) | 99.7% (0) | 99.9% (0) | 100.0% (1) | 10.6% |
| district pm25 avg | 65 | 99.8% (0) | 99.9% (1) | 99.9% (1) | 100.0% (0) | 10.7% |
| district pm25 sum | 65 | 99.8% (0) | 99.9% (1) | 99.9% (1) | 100.0% (0) | 10.7% |
| district temperature avg | 67 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 10.7% |
| district temperature sum | 67 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 10.7% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 32 | 99.1% (0) | 99.8% (0) | 99.9% (1) | 100.0% (1) | 15.6% |
| district noise leq | 32 | 95.9% (0) | 99.2% (0) | 99.3% (1) | 99.9% (0) | 15.6% |
| district noise sum | 32 | 99.1% (0) | 99.8% (0) | 99.9% (1) | 100.0% (1) | 15.6% |
| district pm25 avg | 32 | 99.8% (0) | 99.9% (1) | 99.9% (1) | 100.0% (0) | 15.5% |
| district pm25 sum | 32 | 99.8% (0) | 99.9% (1) | 99.9% (1) | 100.0% (0) | 15.5% |
| district temperature avg | 33 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 15.1% |
| district temperature sum | 33 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 15.1% |
| sensor noise avg | 145 | 94.9% (0) | 97.7% (1) | 98.7% (0) | 99.9% (0) | 2.4% |
| sensor noise leq | 145 | 94.7% (0) | 97.5% (0) | 98.3% (1) | 99.8% (0) | 2.4% |
| sensor noise sum | 145 | 94.9% (0) | 97.7% (1) | 98.7% (0) | 99.9% (0) | 2.4% |
| sensor pm25 avg | 144 | 99.5% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 2.5% |
| sensor pm25 sum | 144 | 99.5% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 2.5% |
| sensor temperature avg | 145 | 99.7% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 2.3% |
| sensor temperature sum | 145 | 99.7% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 2.3% |

# `varied` (ac9ce2a)

70 runs, 1386 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.1% |
| cold | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| front | 10 | 10 | 10 | 9 | 9 | 9 | 0.0% | 0.0% |
| inside | 10 | 10 | 10 | 10 | 10 | 10 | 0.2% | 0.0% |
| scattered | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| substation | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 70 | 70 | 70 | 69 | 69 | 69 | 0.1% | 0.0% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| varied-front-100-30-30065 | sensor temperature avg | 4128 | 91.5% at 0.95, 95.5% at 0.99 | truth above in 0% of 352 failures; most from minute 4.2 to 5.2 of the loss, in 5 gateway(s) |
| varied-front-100-30-30065 | district temperature avg | 96 | 88.5% at 0.95, 95.8% at 0.99 | truth above in 0% of 11 failures; most from minute 4.3 to 5.0 of the loss, in 2 district(s) |

# `heldout` (ac9ce2a)

50 runs, 2236 core-seconds, 0 errors in the estimator.

## Runs that hold

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 10 | 10 | 10 | 10 | 10 | 10 | 1.0% | 0.2% |
| front | 10 | 10 | 10 | 10 | 10 | 10 | 0.7% | 0.0% |
| plume | 10 | 10 | 10 | 10 | 9 | 9 | 0.5% | 0.0% |
| scattered | 10 | 9 | 8 | 8 | 10 | 8 | 0.1% | 0.0% |
| substation | 10 | 10 | 9 | 9 | 10 | 9 | 0.3% | 0.0% |
| all | 50 | 49 | 47 | 47 | 49 | 46 | 0.8% | 0.1% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-plume-400-30-30012 | district noise avg | 575 | 96.5% at 0.99 | truth above in 0% of 20 failures; most from minute 0.7 to 11.2 of the loss, in 1 district(s) |
| heldout-scattered-100-30-30048 | sensor noise avg | 7168 | 87.0% at 0.9, 91.3% at 0.95 | truth above in 67% of 623 failures; most from minute 1.2 to 10.7 of the loss, in 2 gateway(s) |
| heldout-scattered-100-30-30048 | sensor noise leq | 7168 | 87.0% at 0.9, 91.1% at 0.95 | truth above in 67% of 637 failures; most from minute 1.3 to 10.8 of the loss, in 2 gateway(s) |
| heldout-scattered-800-30-30018 | sensor noise avg | 51434 | 77.5% at 0.8, 87.2% at 0.9, 91.9% at 0.95 | truth above in 53% of 4187 failures; most from minute 1.0 to 10.5 of the loss, in 14 gateway(s) |
| heldout-scattered-800-30-30018 | sensor noise leq | 51434 | 76.5% at 0.8, 87.5% at 0.9, 92.1% at 0.95 | truth above in 54% of 12078 failures; most from minute 1.0 to 10.7 of the loss, in 22 gateway(s) |
| heldout-substation-60-30-30040 | sensor noise avg | 4293 | 84.0% at 0.9, 87.9% at 0.95 | truth above in 56% of 518 failures; most from minute 1.2 to 10.7 of the loss, in 2 gateway(s) |
| heldout-substation-60-30-30040 | sensor noise leq | 4293 | 84.6% at 0.9, 88.9% at 0.95 | truth above in 56% of 477 failures; most from minute 1.2 to 10.7 of the loss, in 2 gateway(s) |
