# Every run that missed

The output of `python -m benchmarks.accuracy.coverage` for two campaigns of 0.3.1. Nothing was tuned on the seeds from 960000,
which were run once. Those from 920000 had been used before. A run is named by generator, scenario, gateways, minutes and seed.
`coverage-runs.csv` has the worst result of each run. Two later fixes concern only sensors that pause for over five minutes,
and eight runs that were repeated after the first gave the same scores. Earlier campaigns are in this file at `d22ccaa`,
`f1a5c4b` and `08ca50a`.

## Seeds from 960000

330 runs, 14861 core-seconds, 0 errors in the estimator.

### Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 330 | 327 |
| No fire | 230 | 230 | 230 | 229 |
| Any fire | 100 | 100 | 100 | 98 |
| Upwind of the hole | 40 | 40 | 40 | 40 |
| In the hole, or at its edge | 60 | 60 | 60 | 58 |
| Of triple strength | 15 | 15 | 15 | 13 |

Miss over all estimates:

### Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 1.3% | 5.1% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| plume | 20 | 20 | 20 | 19 | 19 | 19 | 0.1% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.4% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 39 | 39 | 39 | 40 | 39 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.3% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 9 | 10 | 9 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 40 | 40 | 40 | 0.1% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.2% | 0.0% |
| all | 330 | 329 | 329 | 327 | 329 | 327 | 0.6% | 1.1% |

### Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 99.0% (0) | 99.5% (0) | 99.7% (0) | 100.0% (0) | 1.0% |
| district noise leq | 330 | 98.8% (1) | 99.4% (1) | 99.6% (1) | 100.0% (0) | 1.0% |
| district noise sum | 330 | 99.0% (0) | 99.5% (0) | 99.7% (0) | 100.0% (0) | 1.0% |
| district pm25 avg | 330 | 99.2% (1) | 99.6% (1) | 99.8% (2) | 100.0% (1) | 1.1% |
| district pm25 sum | 330 | 99.2% (1) | 99.6% (1) | 99.8% (2) | 100.0% (1) | 1.1% |
| district temperature avg | 330 | 99.3% (0) | 99.6% (0) | 99.8% (1) | 100.0% (0) | 1.1% |
| district temperature sum | 330 | 99.3% (0) | 99.6% (0) | 99.8% (1) | 100.0% (0) | 1.1% |
| sensor noise avg | 330 | 94.3% (0) | 97.9% (0) | 99.1% (0) | 99.9% (0) | 0.6% |
| sensor noise leq | 330 | 94.5% (0) | 97.9% (0) | 99.0% (0) | 99.9% (0) | 0.6% |
| sensor noise sum | 330 | 94.3% (0) | 97.9% (0) | 99.1% (0) | 99.9% (0) | 0.6% |
| sensor pm25 avg | 330 | 95.8% (0) | 98.6% (0) | 99.5% (0) | 100.0% (0) | 0.7% |
| sensor pm25 sum | 330 | 95.8% (0) | 98.6% (0) | 99.5% (0) | 100.0% (0) | 0.7% |
| sensor temperature avg | 330 | 97.2% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 0.6% |
| sensor temperature sum | 330 | 97.2% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 0.6% |

### Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-plume-200-30-965002 | district pm25 avg | 216 | 89.8% at 0.95, 94.4% at 0.99 | truth above in 100% of 22 failures; most from minute 6.5 to 9.3 of the loss, in 1 district(s) |
| synth-inside-200-30-965006 | district pm25 avg | 72 | 77.8% at 0.8, 81.9% at 0.9, 86.1% at 0.95 | truth above in 100% of 10 failures; most from minute 3.5 to 5.3 of the loss, in 1 district(s) |
| synth-inside-200-30-965006 | district noise leq | 72 | 77.8% at 0.8, 80.6% at 0.9, 87.5% at 0.95 | truth above in 100% of 14 failures; most from minute 6.8 to 8.8 of the loss, in 1 district(s) |
| synth-unseen-200-30-960010 | district temperature avg | 1800 | 92.1% at 0.95 | truth above in 100% of 143 failures; most from minute 5.7 to 27.3 of the loss, in 1 district(s) |

## Seeds from 920000

330 runs, 12725 core-seconds, 0 errors in the estimator.

### Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 330 | 326 |
| No fire | 230 | 230 | 230 | 229 |
| Any fire | 100 | 100 | 100 | 97 |
| Upwind of the hole | 40 | 40 | 40 | 40 |
| In the hole, or at its edge | 60 | 60 | 60 | 57 |
| Of triple strength | 15 | 15 | 15 | 14 |

Miss over all estimates:

### Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 1.1% | 3.7% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| plume | 20 | 20 | 20 | 20 | 20 | 20 | 0.0% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.0% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 40 | 39 | 38 | 39 | 37 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 40 | 40 | 40 | 0.0% | 0.0% |
| streets | 10 | 10 | 9 | 9 | 10 | 9 | 0.2% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 330 | 330 | 328 | 327 | 329 | 326 | 0.5% | 0.8% |

### Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 99.1% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 0.8% |
| district noise leq | 330 | 98.8% (0) | 99.4% (0) | 99.6% (0) | 100.0% (0) | 0.8% |
| district noise sum | 330 | 99.1% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 0.8% |
| district pm25 avg | 330 | 99.3% (0) | 99.7% (1) | 99.9% (1) | 100.0% (0) | 0.9% |
| district pm25 sum | 330 | 99.3% (0) | 99.7% (1) | 99.9% (1) | 100.0% (0) | 0.9% |
| district temperature avg | 330 | 99.4% (0) | 99.8% (1) | 99.9% (2) | 100.0% (1) | 0.8% |
| district temperature sum | 330 | 99.4% (0) | 99.8% (1) | 99.9% (2) | 100.0% (1) | 0.8% |
| sensor noise avg | 330 | 94.5% (0) | 98.0% (0) | 99.1% (0) | 99.9% (0) | 0.5% |
| sensor noise leq | 330 | 94.6% (0) | 97.9% (0) | 99.1% (0) | 100.0% (0) | 0.5% |
| sensor noise sum | 330 | 94.5% (0) | 98.0% (0) | 99.1% (0) | 99.9% (0) | 0.5% |
| sensor pm25 avg | 330 | 95.6% (0) | 98.7% (0) | 99.6% (0) | 100.0% (0) | 0.7% |
| sensor pm25 sum | 330 | 95.6% (0) | 98.7% (0) | 99.6% (0) | 100.0% (0) | 0.7% |
| sensor temperature avg | 330 | 97.1% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 0.4% |
| sensor temperature sum | 330 | 97.1% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 0.4% |

### Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| synth-inside-400-30-920090 | district temperature avg | 72 | 86.1% at 0.9, 91.7% at 0.95 | truth above in 100% of 10 failures; most from minute 6.7 to 8.0 of the loss, in 1 district(s) |
| varied-inside-100-30-920067 | district temperature avg | 134 | 92.5% at 0.95 | truth above in 100% of 10 failures; most from minute 5.3 to 6.0 of the loss, in 2 district(s) |
| varied-inside-200-30-925004 | district temperature avg | 420 | 96.7% at 0.99 | truth above in 100% of 14 failures; most from minute 10.5 to 13.3 of the loss, in 1 district(s) |
| varied-streets-100-30-920052 | district pm25 avg | 792 | 86.0% at 0.9, 91.8% at 0.95 | truth above in 37% of 111 failures; most from minute 1.7 to 14.2 of the loss, in 3 district(s) |
