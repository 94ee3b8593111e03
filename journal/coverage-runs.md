# Every run that missed

The output of `python -m benchmarks.accuracy.coverage` for seeds from 2400000, which nothing was tuned on, with the room
[sized by the footprint](estimator-footprint.md). The room for a front in small holes came after these runs, and only widens bounds.
A run is named by generator, scenario, gateways, minutes and seed. `coverage-runs.csv` has the worst result of each run.
Earlier campaigns are in this file at `eaa2f65`, `c7dd648`, `a3f2484`, `d22ccaa`, `f1a5c4b` and `08ca50a`. The last of them, on other
seeds, held for each kind and scope in 324 runs. Every miss here is of districts, whose room the footprint leaves as it was.

330 runs, 19589 core-seconds, 0 errors in the estimator.

## Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 329 | 320 |
| No fire | 230 | 230 | 230 | 227 |
| Any fire | 100 | 100 | 99 | 93 |
| Upwind of the hole | 40 | 40 | 40 | 40 |
| In the hole, or at its edge | 60 | 60 | 59 | 53 |
| Of triple strength | 15 | 15 | 14 | 14 |

Miss over all estimates:

## The likely range at 0.95

| Runs | Of | Over all estimates | Districts apart | Each kind and scope | Sensors' score, over the bound's | Districts' |
| --- | --- | --- | --- | --- | --- | --- |
| No fire | 230 | 230 | 227 | 192 | 0.42 | 0.32 |
| Any fire | 100 | 89 | 78 | 58 | 0.49 | 0.45 |

## Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 29 | 30 | 29 | 1.5% | 5.3% |
| front | 30 | 30 | 29 | 29 | 30 | 29 | 0.1% | 0.1% |
| plume | 20 | 20 | 20 | 20 | 20 | 20 | 0.1% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 19 | 19 | 20 | 19 | 0.1% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 36 | 34 | 37 | 38 | 33 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.1% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 40 | 40 | 40 | 0.1% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.3% | 0.0% |
| all | 330 | 326 | 322 | 324 | 328 | 320 | 0.7% | 1.1% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 99.2% (0) | 99.7% (1) | 99.8% (1) | 100.0% (0) | 1.1% |
| district noise leq | 330 | 98.9% (0) | 99.4% (1) | 99.7% (2) | 100.0% (0) | 1.1% |
| district noise sum | 330 | 99.2% (0) | 99.7% (1) | 99.8% (1) | 100.0% (0) | 1.1% |
| district pm25 avg | 330 | 99.2% (3) | 99.7% (4) | 99.9% (2) | 100.0% (1) | 1.1% |
| district pm25 sum | 330 | 99.2% (3) | 99.7% (4) | 99.9% (2) | 100.0% (1) | 1.1% |
| district temperature avg | 330 | 99.5% (1) | 99.8% (2) | 99.9% (1) | 100.0% (1) | 1.0% |
| district temperature sum | 330 | 99.5% (1) | 99.8% (2) | 99.9% (1) | 100.0% (1) | 1.0% |
| sensor noise avg | 330 | 94.9% (0) | 98.2% (0) | 99.2% (0) | 100.0% (0) | 0.7% |
| sensor noise leq | 330 | 95.1% (0) | 98.1% (0) | 99.2% (0) | 100.0% (0) | 0.7% |
| sensor noise sum | 330 | 94.9% (0) | 98.2% (0) | 99.2% (0) | 100.0% (0) | 0.7% |
| sensor pm25 avg | 330 | 95.6% (0) | 98.5% (0) | 99.5% (0) | 100.0% (0) | 0.8% |
| sensor pm25 sum | 330 | 95.6% (0) | 98.5% (0) | 99.5% (0) | 100.0% (0) | 0.8% |
| sensor temperature avg | 330 | 97.2% (0) | 99.0% (0) | 99.7% (0) | 100.0% (0) | 0.6% |
| sensor temperature sum | 330 | 97.2% (0) | 99.0% (0) | 99.7% (0) | 100.0% (0) | 0.6% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 131 | 99.5% (0) | 99.8% (0) | 99.9% (1) | 100.0% (0) | 4.8% |
| district noise leq | 131 | 99.1% (0) | 99.5% (0) | 99.7% (2) | 100.0% (1) | 4.8% |
| district noise sum | 131 | 99.5% (0) | 99.8% (0) | 99.9% (1) | 100.0% (0) | 4.8% |
| district pm25 avg | 132 | 99.1% (0) | 99.7% (2) | 99.9% (1) | 99.9% (1) | 4.7% |
| district pm25 sum | 132 | 99.1% (0) | 99.7% (2) | 99.9% (1) | 99.9% (1) | 4.7% |
| district temperature avg | 133 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.5% |
| district temperature sum | 133 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.5% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 64 | 99.5% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 7.4% |
| district noise leq | 64 | 99.2% (0) | 99.6% (1) | 99.7% (1) | 100.0% (0) | 7.4% |
| district noise sum | 64 | 99.5% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 7.4% |
| district pm25 avg | 66 | 98.9% (1) | 99.6% (2) | 99.8% (1) | 99.9% (1) | 7.3% |
| district pm25 sum | 66 | 98.9% (1) | 99.6% (2) | 99.8% (1) | 99.9% (1) | 7.3% |
| district temperature avg | 65 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 6.9% |
| district temperature sum | 65 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 6.9% |
| sensor noise avg | 217 | 96.5% (1) | 98.8% (0) | 99.4% (0) | 100.0% (1) | 1.4% |
| sensor noise leq | 217 | 96.4% (1) | 98.6% (0) | 99.4% (0) | 100.0% (0) | 1.4% |
| sensor noise sum | 217 | 96.5% (1) | 98.8% (0) | 99.4% (0) | 100.0% (1) | 1.4% |
| sensor pm25 avg | 212 | 96.7% (7) | 98.9% (3) | 99.6% (2) | 100.0% (0) | 1.7% |
| sensor pm25 sum | 212 | 96.7% (7) | 98.9% (3) | 99.6% (2) | 100.0% (0) | 1.7% |
| sensor temperature avg | 213 | 99.1% (2) | 99.7% (3) | 99.9% (1) | 100.0% (0) | 1.3% |
| sensor temperature sum | 213 | 99.1% (2) | 99.7% (3) | 99.9% (1) | 100.0% (0) | 1.3% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| synth-blackout-200-40-2400018 | district noise leq | 291 | 91.8% at 0.95 | truth above in 100% of 24 failures; most from minute 0.5 to 21.7 of the loss, in 1 district(s) |
| synth-cold-200-30-2400008 | district noise leq | 159 | 86.2% at 0.9, 86.2% at 0.95 | truth above in 100% of 22 failures; most from minute 9.7 to 12.5 of the loss, in 1 district(s) |
| synth-inside-100-30-2400104 | district pm25 avg | 72 | 51.4% at 0.8, 73.6% at 0.9 | truth above in 100% of 35 failures; most from minute 6.3 to 11.0 of the loss, in 1 district(s) |
| synth-inside-200-30-2400006 | district pm25 avg | 144 | 82.6% at 0.9, 86.1% at 0.95 | truth above in 100% of 20 failures; most from minute 7.8 to 10.5 of the loss, in 1 district(s) |
| synth-inside-200-30-2405006 | district pm25 avg | 72 | 41.7% at 0.8, 43.1% at 0.9, 47.2% at 0.95 | truth above in 100% of 38 failures; most from minute 6.0 to 11.2 of the loss, in 1 district(s) |
| synth-inside-400-30-2400034 | district temperature avg | 144 | 75.0% at 0.8, 79.2% at 0.9 | truth above in 100% of 30 failures; most from minute 6.5 to 10.5 of the loss, in 1 district(s) |
| synth-inside-400-30-2400090 | district pm25 avg | 144 | 73.6% at 0.8, 87.5% at 0.9 | truth above in 100% of 38 failures; most from minute 3.8 to 9.0 of the loss, in 1 district(s) |
| synth-inside-800-30-2400048 | district pm25 avg | 576 | 93.9% at 0.99 | truth above in 100% of 35 failures; most from minute 6.5 to 11.2 of the loss, in 1 district(s) |
| varied-front-200-30-2400002 | district noise avg | 80 | 87.5% at 0.9, 87.5% at 0.95 | truth above in 0% of 10 failures; most from minute 2.0 to 2.7 of the loss, in 2 district(s) |
| varied-inside-100-30-2405085 | district temperature avg | 124 | 87.1% at 0.9, 87.1% at 0.95, 90.3% at 0.99 | truth above in 100% of 12 failures; most from minute 3.8 to 4.8 of the loss, in 2 district(s) |
