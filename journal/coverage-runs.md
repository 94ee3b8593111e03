# Every run that missed

The output of `python -m benchmarks.accuracy.coverage` for seeds from 970000, which nothing was tuned on and which were run
once, at `9e55fac`. `benchmarks.alerts.levels` was run on the same code. Four later fixes were not in it: suspects as
witnesses, the doubt for sensors that take turns, a step that most gateways lost, and both sides of an edge. Each only widens bounds.
On the estimator of 0.3.3 there was time for 231 of the 330 runs of seed 920000, of 60 to 200 gateways. All held over
all estimates and for districts apart, and 227 for each kind and scope: 160 of 161 without a fire and 67 of 70 with one.
In 33 of them, run again without the rule for edges, that rule raised the 95% interval score by 0.2% for districts.
A run is named by generator, scenario, gateways, minutes and seed. `coverage-runs.csv` has the worst result of each run.
Earlier campaigns are in this file at `a3f2484`, `d22ccaa`, `f1a5c4b` and `08ca50a`.

330 runs, 13844 core-seconds, 0 errors in the estimator.

### Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 329 | 325 |
| No fire | 230 | 230 | 230 | 229 |
| Any fire | 100 | 100 | 99 | 96 |
| Upwind of the hole | 40 | 40 | 40 | 40 |
| In the hole, or at its edge | 60 | 60 | 59 | 56 |
| Of triple strength | 15 | 15 | 14 | 12 |

Miss over all estimates:

### Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 1.9% | 6.9% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| plume | 20 | 19 | 20 | 20 | 20 | 19 | 0.0% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.1% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.0% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 9 | 10 | 10 | 10 | 9 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 38 | 38 | 37 | 40 | 37 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 40 | 40 | 40 | 0.1% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 330 | 326 | 328 | 327 | 330 | 325 | 0.9% | 1.4% |

### Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 99.0% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 1.3% |
| district noise leq | 330 | 98.7% (0) | 99.4% (0) | 99.6% (0) | 100.0% (0) | 1.3% |
| district noise sum | 330 | 99.0% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 1.3% |
| district pm25 avg | 330 | 99.4% (2) | 99.8% (2) | 99.9% (3) | 100.0% (0) | 1.5% |
| district pm25 sum | 330 | 99.4% (2) | 99.8% (2) | 99.9% (3) | 100.0% (0) | 1.5% |
| district temperature avg | 330 | 99.5% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.4% |
| district temperature sum | 330 | 99.5% (0) | 99.8% (0) | 99.9% (0) | 100.0% (0) | 1.4% |
| sensor noise avg | 330 | 94.8% (0) | 98.1% (0) | 99.2% (0) | 99.9% (0) | 0.8% |
| sensor noise leq | 330 | 94.9% (0) | 98.1% (0) | 99.1% (0) | 99.9% (0) | 0.8% |
| sensor noise sum | 330 | 94.8% (0) | 98.1% (0) | 99.2% (0) | 99.9% (0) | 0.8% |
| sensor pm25 avg | 330 | 96.0% (2) | 98.7% (0) | 99.6% (0) | 100.0% (0) | 1.0% |
| sensor pm25 sum | 330 | 96.0% (2) | 98.7% (0) | 99.6% (0) | 100.0% (0) | 1.0% |
| sensor temperature avg | 330 | 97.5% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 0.9% |
| sensor temperature sum | 330 | 97.5% (0) | 99.1% (0) | 99.7% (0) | 100.0% (0) | 0.9% |

### Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 143 | 99.3% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 5.3% |
| district noise leq | 143 | 98.9% (0) | 99.5% (0) | 99.7% (0) | 100.0% (0) | 5.3% |
| district noise sum | 143 | 99.3% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 5.3% |
| district pm25 avg | 150 | 99.5% (2) | 99.8% (2) | 99.9% (1) | 100.0% (1) | 5.8% |
| district pm25 sum | 150 | 99.5% (2) | 99.8% (2) | 99.9% (1) | 100.0% (1) | 5.8% |
| district temperature avg | 140 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 5.8% |
| district temperature sum | 140 | 99.9% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 5.8% |

### Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 65 | 99.1% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 8.8% |
| district noise leq | 65 | 99.0% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 8.8% |
| district noise sum | 65 | 99.1% (0) | 99.7% (0) | 99.8% (0) | 100.0% (0) | 8.8% |
| district pm25 avg | 69 | 99.7% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 9.7% |
| district pm25 sum | 69 | 99.7% (0) | 99.9% (0) | 100.0% (0) | 100.0% (0) | 9.7% |
| district temperature avg | 66 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 9.4% |
| district temperature sum | 66 | 100.0% (0) | 100.0% (0) | 100.0% (0) | 100.0% (0) | 9.4% |
| sensor noise avg | 222 | 96.0% (1) | 98.7% (1) | 99.4% (0) | 100.0% (0) | 1.6% |
| sensor noise leq | 222 | 95.9% (1) | 98.5% (2) | 99.3% (0) | 100.0% (0) | 1.6% |
| sensor noise sum | 222 | 96.0% (1) | 98.7% (1) | 99.4% (0) | 100.0% (0) | 1.6% |
| sensor pm25 avg | 223 | 97.0% (8) | 99.1% (3) | 99.7% (2) | 100.0% (2) | 2.1% |
| sensor pm25 sum | 223 | 97.0% (8) | 99.1% (3) | 99.7% (2) | 100.0% (2) | 2.1% |
| sensor temperature avg | 227 | 99.4% (1) | 99.8% (1) | 100.0% (1) | 100.0% (1) | 1.7% |
| sensor temperature sum | 227 | 99.4% (1) | 99.8% (1) | 100.0% (1) | 100.0% (1) | 1.7% |

### Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-plume-200-30-975002 | district pm25 avg | 144 | 77.1% at 0.8 | truth above in 100% of 33 failures; most from minute 5.7 to 10.7 of the loss, in 1 district(s) |
| synth-gaussian-100-30-970083 | sensor pm25 avg | 10031 | 72.8% at 0.8 | truth above in 0% of 2729 failures; most from minute 2.3 to 10.3 of the loss, in 5 gateway(s) |
| synth-inside-100-30-975062 | district pm25 avg | 72 | 61.1% at 0.8, 65.3% at 0.9, 66.7% at 0.95 | truth above in 100% of 24 failures; most from minute 8.2 to 11.3 of the loss, in 1 district(s) |
| synth-inside-200-30-975006 | sensor pm25 avg | 18634 | 75.4% at 0.8 | truth above in 97% of 4578 failures; most from minute 3.3 to 10.2 of the loss, in 7 gateway(s) |
| synth-inside-200-30-975006 | district pm25 avg | 216 | 92.1% at 0.95 | truth above in 100% of 17 failures; most from minute 5.0 to 7.8 of the loss, in 1 district(s) |
| varied-inside-200-30-970013 | district pm25 avg | 114 | 86.0% at 0.9, 87.7% at 0.95 | truth above in 100% of 14 failures; most from minute 0.7 to 2.5 of the loss, in 1 district(s) |
