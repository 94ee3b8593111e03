# Every run that missed

The output of `python -m benchmarks.accuracy.coverage` for seeds from 1270000, which nothing was tuned on, at `b0f5e78`. The 115 longest
had first been run at `dc80c0e`, and all held over all estimates. That campaign was stopped when three fixes widened some bounds.
A run is named by generator, scenario, gateways, minutes and seed. `coverage-runs.csv` has the worst result of each run.
Earlier campaigns are in this file at `c7dd648`, `a3f2484`, `d22ccaa`, `f1a5c4b` and `08ca50a`.

330 runs, 19293 core-seconds, 0 errors in the estimator.

## Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 330 | 324 |
| No fire | 230 | 230 | 230 | 226 |
| Any fire | 100 | 100 | 100 | 98 |
| Upwind of the hole | 40 | 40 | 40 | 39 |
| In the hole, or at its edge | 60 | 60 | 60 | 59 |
| Of triple strength | 15 | 15 | 15 | 13 |

Miss over all estimates:

## Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 2.1% | 5.0% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| plume | 20 | 20 | 20 | 20 | 20 | 20 | 0.1% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 29 | 30 | 29 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.1% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 40 | 39 | 39 | 39 | 39 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| smoke | 10 | 10 | 10 | 10 | 9 | 9 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 39 | 40 | 39 | 40 | 39 | 0.0% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 9 | 9 | 0.6% | 0.0% |
| streets-hole | 10 | 9 | 9 | 10 | 10 | 9 | 0.2% | 0.0% |
| all | 330 | 328 | 328 | 327 | 327 | 324 | 1.0% | 1.0% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 99.0% (0) | 99.6% (0) | 99.8% (0) | 100.0% (1) | 1.0% |
| district noise leq | 330 | 98.6% (0) | 99.3% (0) | 99.5% (1) | 100.0% (0) | 1.0% |
| district noise sum | 330 | 99.0% (0) | 99.6% (0) | 99.8% (0) | 100.0% (1) | 1.0% |
| district pm25 avg | 330 | 99.4% (0) | 99.8% (1) | 99.9% (1) | 100.0% (1) | 1.0% |
| district pm25 sum | 330 | 99.4% (0) | 99.8% (1) | 99.9% (1) | 100.0% (1) | 1.0% |
| district temperature avg | 330 | 99.5% (1) | 99.8% (0) | 99.9% (1) | 100.0% (1) | 1.1% |
| district temperature sum | 330 | 99.5% (1) | 99.8% (0) | 99.9% (1) | 100.0% (1) | 1.1% |
| sensor noise avg | 330 | 94.9% (1) | 98.2% (0) | 99.2% (0) | 99.9% (0) | 0.9% |
| sensor noise leq | 330 | 95.0% (1) | 98.1% (1) | 99.1% (0) | 99.9% (0) | 0.9% |
| sensor noise sum | 330 | 94.9% (1) | 98.2% (0) | 99.2% (0) | 99.9% (0) | 0.9% |
| sensor pm25 avg | 330 | 96.0% (0) | 98.7% (0) | 99.5% (0) | 100.0% (0) | 1.1% |
| sensor pm25 sum | 330 | 96.0% (0) | 98.7% (0) | 99.5% (0) | 100.0% (0) | 1.1% |
| sensor temperature avg | 330 | 97.5% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 1.0% |
| sensor temperature sum | 330 | 97.5% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 1.0% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 139 | 99.3% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 3.9% |
| district noise leq | 139 | 98.8% (0) | 99.4% (0) | 99.6% (1) | 100.0% (0) | 3.9% |
| district noise sum | 139 | 99.3% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 3.9% |
| district pm25 avg | 140 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.2% |
| district pm25 sum | 140 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.2% |
| district temperature avg | 140 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.6% |
| district temperature sum | 140 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.6% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 63 | 99.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 6.9% |
| district noise leq | 63 | 98.8% (0) | 99.4% (0) | 99.6% (0) | 100.0% (0) | 6.9% |
| district noise sum | 63 | 99.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 6.9% |
| district pm25 avg | 65 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 7.1% |
| district pm25 sum | 65 | 99.6% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 7.1% |
| district temperature avg | 65 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 7.8% |
| district temperature sum | 65 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 7.8% |
| sensor noise avg | 231 | 96.2% (0) | 98.6% (0) | 99.4% (2) | 99.9% (1) | 1.9% |
| sensor noise leq | 231 | 96.0% (0) | 98.4% (0) | 99.2% (2) | 100.0% (1) | 1.9% |
| sensor noise sum | 231 | 96.2% (0) | 98.6% (0) | 99.4% (2) | 99.9% (1) | 1.9% |
| sensor pm25 avg | 225 | 96.8% (4) | 99.0% (2) | 99.6% (1) | 100.0% (1) | 2.2% |
| sensor pm25 sum | 225 | 96.8% (4) | 99.0% (2) | 99.6% (1) | 100.0% (1) | 2.2% |
| sensor temperature avg | 227 | 99.2% (2) | 99.8% (1) | 100.0% (0) | 100.0% (0) | 2.0% |
| sensor temperature sum | 227 | 99.2% (2) | 99.8% (1) | 100.0% (0) | 100.0% (0) | 2.0% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| synth-inside-200-30-1275006 | district pm25 avg | 144 | 87.5% at 0.9, 88.2% at 0.95, 95.1% at 0.99 | truth above in 100% of 17 failures; most from minute 3.5 to 6.2 of the loss, in 1 district(s) |
| synth-smoke-200-60-1270096 | district noise avg | 396 | 94.4% at 0.99 | truth above in 100% of 22 failures; most from minute 27.0 to 29.8 of the loss, in 1 district(s) |
| synth-substation-400-30-1270028 | district noise leq | 359 | 92.5% at 0.95 | truth above in 100% of 27 failures; most from minute 4.5 to 8.2 of the loss, in 2 district(s) |
| synth-upwind-60-30-1275117 | district temperature avg | 72 | 73.6% at 0.8, 91.7% at 0.95 | truth above in 0% of 19 failures; most from minute 2.3 to 6.0 of the loss, in 1 district(s) |
| varied-streets-400-30-1270025 | district temperature avg | 660 | 96.2% at 0.99 | truth above in 100% of 25 failures; most from minute 6.8 to 9.3 of the loss, in 3 district(s) |
| varied-streets-hole-60-30-1270080 | sensor noise avg | 2660 | 75.7% at 0.8 | truth above in 2% of 647 failures; most from minute 0.5 to 5.5 of the loss, in 2 gateway(s) |
| varied-streets-hole-60-30-1270080 | sensor noise leq | 2660 | 73.6% at 0.8, 85.3% at 0.9 | truth above in 2% of 702 failures; most from minute 0.7 to 5.7 of the loss, in 2 gateway(s) |
