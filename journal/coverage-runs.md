# Every run that missed

The output of `python -m benchmarks.accuracy.coverage` for seeds from 3500000, at `5d3ec1bb`. The first round's 33 runs also served to find needless width.
A run is named by generator, scenario, gateways, minutes and seed. `coverage-runs.csv` has the worst result of each run.
Earlier campaigns are in this file at `4dece0a`, `e5c4a88`, `eaa2f65`, `c7dd648`, `a3f2484`, `d22ccaa`, `f1a5c4b` and `08ca50a`.

330 runs, 13412 core-seconds, 0 errors in the estimator.

## Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 330 | 329 |
| No fire | 230 | 230 | 230 | 230 |
| Any fire | 100 | 100 | 100 | 99 |
| Upwind of the hole | 40 | 40 | 40 | 40 |
| In the hole, or at its edge | 60 | 60 | 60 | 59 |
| Of triple strength | 15 | 15 | 15 | 14 |

Miss over all estimates:

## The likely range at 0.95

| Runs | Of | Over all estimates | Districts apart | Each kind and scope | Sensors' score, over the bound's | Districts' |
| --- | --- | --- | --- | --- | --- | --- |
| No fire | 230 | 230 | 226 | 190 | 0.27 | 0.15 |
| Any fire | 100 | 84 | 69 | 49 | 0.41 | 0.29 |

## Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 1.9% | 5.6% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.1% | 0.0% |
| plume | 20 | 19 | 19 | 20 | 20 | 19 | 0.1% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.0% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 40 | 40 | 40 | 40 | 40 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 40 | 40 | 40 | 0.1% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.4% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 330 | 329 | 329 | 330 | 330 | 329 | 0.9% | 1.1% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 99.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 1.1% |
| district noise leq | 330 | 99.1% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 1.1% |
| district noise sum | 330 | 99.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 1.1% |
| district pm25 avg | 330 | 99.8% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 1.1% |
| district pm25 sum | 330 | 99.8% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 1.1% |
| district temperature avg | 330 | 99.7% (1) | 99.9% (1) | 100.0% (0) | 100.0% (0) | 1.2% |
| district temperature sum | 330 | 99.7% (1) | 99.9% (1) | 100.0% (0) | 100.0% (0) | 1.2% |
| sensor noise avg | 330 | 95.3% (0) | 98.2% (0) | 99.2% (0) | 99.9% (0) | 0.8% |
| sensor noise leq | 330 | 95.3% (0) | 98.1% (0) | 99.2% (0) | 99.9% (0) | 0.8% |
| sensor noise sum | 330 | 95.3% (0) | 98.2% (0) | 99.2% (0) | 99.9% (0) | 0.8% |
| sensor pm25 avg | 330 | 96.2% (0) | 98.7% (0) | 99.6% (0) | 100.0% (0) | 0.9% |
| sensor pm25 sum | 330 | 96.2% (0) | 98.7% (0) | 99.6% (0) | 100.0% (0) | 0.9% |
| sensor temperature avg | 330 | 97.7% (1) | 99.2% (1) | 99.7% (0) | 100.0% (0) | 1.0% |
| sensor temperature sum | 330 | 97.7% (1) | 99.2% (1) | 99.7% (0) | 100.0% (0) | 1.0% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 135 | 99.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 4.9% |
| district noise leq | 135 | 99.3% (0) | 99.6% (0) | 99.8% (1) | 100.0% (0) | 4.9% |
| district noise sum | 135 | 99.4% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 4.9% |
| district pm25 avg | 136 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.9% |
| district pm25 sum | 136 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 4.9% |
| district temperature avg | 137 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 5.1% |
| district temperature sum | 137 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 5.1% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 68 | 99.3% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 7.6% |
| district noise leq | 68 | 99.2% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 7.6% |
| district noise sum | 68 | 99.3% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 7.6% |
| district pm25 avg | 67 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 7.7% |
| district pm25 sum | 67 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 7.7% |
| district temperature avg | 65 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 8.1% |
| district temperature sum | 65 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 8.1% |
| sensor noise avg | 224 | 96.3% (0) | 98.6% (0) | 99.3% (1) | 100.0% (1) | 1.7% |
| sensor noise leq | 224 | 96.1% (0) | 98.4% (0) | 99.2% (1) | 100.0% (0) | 1.7% |
| sensor noise sum | 224 | 96.3% (0) | 98.6% (0) | 99.3% (1) | 100.0% (1) | 1.7% |
| sensor pm25 avg | 221 | 96.8% (4) | 99.1% (2) | 99.7% (3) | 100.0% (1) | 1.8% |
| sensor pm25 sum | 221 | 96.8% (4) | 99.1% (2) | 99.7% (3) | 100.0% (1) | 1.8% |
| sensor temperature avg | 226 | 99.3% (2) | 99.8% (1) | 99.9% (1) | 100.0% (1) | 1.9% |
| sensor temperature sum | 226 | 99.3% (2) | 99.8% (1) | 99.9% (1) | 100.0% (1) | 1.9% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-plume-60-30-3505042 | sensor temperature avg | 5947 | 67.6% at 0.8, 85.1% at 0.9 | truth above in 0% of 1924 failures; most from minute 5.2 to 11.0 of the loss, in 3 gateway(s) |
| heldout-plume-60-30-3505042 | district temperature avg | 144 | 66.0% at 0.8, 81.9% at 0.9 | truth above in 0% of 49 failures; most from minute 5.3 to 11.0 of the loss, in 1 district(s) |
