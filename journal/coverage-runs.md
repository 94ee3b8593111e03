# Every run that missed

The output of `python -m benchmarks.accuracy.coverage` for the last campaign of [estimator-plumes.md](estimator-plumes.md), with seeds from
930000. A run is named by generator, scenario, gateways, minutes and seed. `coverage-runs.csv` has the worst result of each run. The campaign
from 920000, with its scores against 0.1.0, is in this file at `f1a5c4b`, and those of 0.1.0 and of earlier estimators at `08ca50a`.

330 runs, 12330 core-seconds, 0 errors in the estimator.

## Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 329 | 322 | 313 |
| No fire | 230 | 230 | 230 | 227 |
| Any fire | 100 | 99 | 92 | 86 |
| Upwind of the hole | 40 | 40 | 40 | 39 |
| In the hole, or at its edge | 60 | 59 | 52 | 47 |
| Of triple strength | 15 | 14 | 13 | 12 |

Miss over all estimates: varied-inside-100-30-935040

## Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 29 | 29 | 29 | 30 | 28 | 1.0% | 3.9% |
| front | 30 | 30 | 29 | 29 | 29 | 29 | 0.1% | 0.0% |
| plume | 20 | 16 | 15 | 14 | 15 | 13 | 0.0% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.3% | 0.3% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.3% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 37 | 35 | 34 | 34 | 34 | 0.1% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.1% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 39 | 39 | 39 | 0.0% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.2% | 0.0% |
| all | 330 | 322 | 318 | 315 | 317 | 313 | 0.5% | 0.8% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 98.4% (0) | 99.1% (0) | 99.4% (1) | 100.0% (0) | 0.8% |
| district noise leq | 330 | 98.3% (0) | 99.1% (0) | 99.5% (0) | 100.0% (0) | 0.8% |
| district noise sum | 330 | 98.4% (0) | 99.1% (0) | 99.4% (1) | 100.0% (0) | 0.8% |
| district pm25 avg | 330 | 98.7% (7) | 99.2% (8) | 99.5% (10) | 99.8% (9) | 0.8% |
| district pm25 sum | 330 | 98.7% (7) | 99.2% (8) | 99.5% (10) | 99.8% (9) | 0.8% |
| district temperature avg | 330 | 99.2% (1) | 99.6% (4) | 99.8% (8) | 99.9% (6) | 0.8% |
| district temperature sum | 330 | 99.2% (1) | 99.6% (4) | 99.8% (8) | 99.9% (6) | 0.8% |
| sensor noise avg | 330 | 93.8% (0) | 97.6% (0) | 98.9% (0) | 99.9% (0) | 0.5% |
| sensor noise leq | 330 | 93.9% (0) | 97.5% (0) | 98.8% (0) | 99.9% (0) | 0.5% |
| sensor noise sum | 330 | 93.8% (0) | 97.6% (0) | 98.9% (0) | 99.9% (0) | 0.5% |
| sensor pm25 avg | 330 | 94.6% (2) | 98.0% (3) | 99.2% (3) | 99.9% (3) | 0.7% |
| sensor pm25 sum | 330 | 94.6% (2) | 98.0% (3) | 99.2% (3) | 99.9% (3) | 0.7% |
| sensor temperature avg | 330 | 95.1% (1) | 98.5% (2) | 99.5% (2) | 100.0% (2) | 0.5% |
| sensor temperature sum | 330 | 95.1% (1) | 98.5% (2) | 99.5% (2) | 100.0% (2) | 0.5% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 155 | 98.8% (1) | 99.4% (1) | 99.6% (0) | 100.0% (0) | 3.5% |
| district noise leq | 155 | 98.1% (1) | 99.0% (0) | 99.4% (1) | 100.0% (0) | 3.5% |
| district noise sum | 155 | 98.8% (1) | 99.4% (1) | 99.6% (0) | 100.0% (0) | 3.5% |
| district pm25 avg | 157 | 98.1% (2) | 98.7% (5) | 99.1% (6) | 99.7% (3) | 3.4% |
| district pm25 sum | 157 | 98.1% (2) | 98.7% (5) | 99.1% (6) | 99.7% (3) | 3.4% |
| district temperature avg | 154 | 99.4% (1) | 99.6% (2) | 99.7% (2) | 99.8% (3) | 3.4% |
| district temperature sum | 154 | 99.4% (1) | 99.6% (2) | 99.7% (2) | 99.8% (3) | 3.4% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 73 | 98.7% (0) | 99.4% (0) | 99.6% (0) | 100.0% (0) | 5.5% |
| district noise leq | 73 | 98.0% (0) | 98.9% (0) | 99.4% (2) | 100.0% (0) | 5.5% |
| district noise sum | 73 | 98.7% (0) | 99.4% (0) | 99.6% (0) | 100.0% (0) | 5.5% |
| district pm25 avg | 71 | 97.7% (3) | 98.4% (3) | 98.9% (4) | 99.5% (2) | 5.6% |
| district pm25 sum | 71 | 97.7% (3) | 98.4% (3) | 98.9% (4) | 99.5% (2) | 5.6% |
| district temperature avg | 72 | 99.5% (0) | 99.7% (1) | 99.8% (1) | 99.9% (1) | 5.5% |
| district temperature sum | 72 | 99.5% (0) | 99.7% (1) | 99.8% (1) | 99.9% (1) | 5.5% |
| sensor noise avg | 225 | 95.7% (3) | 98.4% (2) | 99.2% (2) | 99.9% (0) | 0.9% |
| sensor noise leq | 225 | 95.6% (3) | 98.2% (4) | 99.1% (1) | 100.0% (0) | 0.9% |
| sensor noise sum | 225 | 95.7% (3) | 98.4% (2) | 99.2% (2) | 99.9% (0) | 0.9% |
| sensor pm25 avg | 223 | 95.9% (5) | 98.5% (5) | 99.3% (4) | 99.9% (3) | 1.2% |
| sensor pm25 sum | 223 | 95.9% (5) | 98.5% (5) | 99.3% (4) | 99.9% (3) | 1.2% |
| sensor temperature avg | 225 | 96.6% (4) | 99.1% (4) | 99.7% (4) | 100.0% (2) | 0.8% |
| sensor temperature sum | 225 | 96.6% (4) | 99.1% (4) | 99.7% (4) | 100.0% (2) | 0.8% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-blackout-100-40-930024 | sensor pm25 avg | 83809 | 70.9% at 0.8, 86.3% at 0.9 | truth above in 2% of 24416 failures; most from minute 7.7 to 21.7 of the loss, in 19 gateway(s) |
| heldout-blackout-100-40-930024 | district pm25 avg | 576 | 70.3% at 0.8 | truth above in 0% of 171 failures; most from minute 9.0 to 20.7 of the loss, in 2 district(s) |
| heldout-plume-100-30-930022 | district pm25 avg | 144 | 54.2% at 0.8, 61.8% at 0.9, 75.0% at 0.95 | truth above in 100% of 55 failures; most from minute 5.5 to 11.3 of the loss, in 2 district(s) |
| heldout-plume-100-30-930027 | district pm25 avg | 72 | 84.7% at 0.9, 84.7% at 0.95, 95.8% at 0.99 | truth above in 100% of 11 failures; most from minute 3.0 to 4.3 of the loss, in 1 district(s) |
| heldout-plume-100-30-930037 | district pm25 avg | 144 | 65.3% at 0.8, 73.6% at 0.9, 78.5% at 0.95, 88.2% at 0.99 | truth above in 100% of 31 failures; most from minute 2.0 to 6.0 of the loss, in 1 district(s) |
| heldout-plume-100-30-935022 | district pm25 avg | 216 | 90.7% at 0.95, 95.8% at 0.99 | truth above in 100% of 20 failures; most from minute 3.2 to 5.8 of the loss, in 1 district(s) |
| heldout-plume-100-30-935027 | district pm25 avg | 144 | 55.6% at 0.8, 63.9% at 0.9, 70.1% at 0.95, 82.6% at 0.99 | truth above in 100% of 52 failures; most from minute 4.0 to 9.3 of the loss, in 2 district(s) |
| heldout-plume-100-30-935027 | sensor pm25 avg | 5778 | 84.6% at 0.9, 89.6% at 0.95, 95.8% at 0.99 | truth above in 100% of 603 failures; most from minute 4.0 to 9.3 of the loss, in 4 gateway(s) |
| heldout-plume-100-30-935027 | district temperature avg | 144 | 87.5% at 0.9, 88.9% at 0.95, 95.8% at 0.99 | truth above in 100% of 16 failures; most from minute 5.0 to 7.2 of the loss, in 1 district(s) |
| heldout-plume-100-30-935047 | district pm25 avg | 72 | 66.7% at 0.8, 72.2% at 0.9, 81.9% at 0.95 | truth above in 100% of 20 failures; most from minute 7.2 to 9.8 of the loss, in 1 district(s) |
| heldout-plume-60-30-930042 | district pm25 avg | 72 | 95.8% at 0.99 | truth above in 100% of 3 failures; most from minute 4.2 to 4.5 of the loss, in 1 district(s) |
| synth-front-100-30-930099 | sensor temperature avg | 9955 | 88.0% at 0.9, 91.2% at 0.95 | truth above in 0% of 878 failures; most from minute 3.8 to 5.7 of the loss, in 4 gateway(s) |
| synth-front-100-30-930099 | district temperature avg | 144 | 92.4% at 0.95, 94.4% at 0.99 | truth above in 0% of 8 failures; most from minute 4.2 to 5.3 of the loss, in 1 district(s) |
| synth-inside-200-30-935006 | sensor pm25 avg | 16761 | 77.4% at 0.8, 84.4% at 0.9, 89.3% at 0.95, 96.3% at 0.99 | truth above in 100% of 1789 failures; most from minute 2.5 to 5.2 of the loss, in 7 gateway(s) |
| synth-inside-200-30-935006 | district pm25 avg | 216 | 75.0% at 0.8, 77.8% at 0.9, 78.2% at 0.95, 84.7% at 0.99 | truth above in 100% of 47 failures; most from minute 2.5 to 6.0 of the loss, in 2 district(s) |
| synth-inside-200-30-935006 | district temperature avg | 216 | 84.7% at 0.9, 86.1% at 0.95 | truth above in 100% of 30 failures; most from minute 2.5 to 4.5 of the loss, in 2 district(s) |
| synth-inside-800-30-930048 | district pm25 avg | 432 | 75.2% at 0.8, 76.2% at 0.9, 77.1% at 0.95, 86.3% at 0.99 | truth above in 100% of 99 failures; most from minute 4.3 to 11.0 of the loss, in 2 district(s) |
| synth-inside-800-30-930048 | sensor pm25 avg | 66064 | 91.2% at 0.95, 96.5% at 0.99 | truth above in 100% of 5808 failures; most from minute 4.0 to 11.0 of the loss, in 8 gateway(s) |
| synth-inside-800-30-935048 | district pm25 avg | 648 | 84.6% at 0.9, 85.2% at 0.95, 91.7% at 0.99 | truth above in 100% of 96 failures; most from minute 4.2 to 11.2 of the loss, in 2 district(s) |
| synth-inside-800-30-935048 | district temperature avg | 648 | 91.8% at 0.95, 96.9% at 0.99 | truth above in 100% of 53 failures; most from minute 3.8 to 10.8 of the loss, in 1 district(s) |
| varied-blackout-100-40-930041 | district noise avg | 222 | 92.3% at 0.95 | truth above in 0% of 17 failures; most from minute 8.7 to 11.3 of the loss, in 1 district(s) |
| varied-inside-100-30-930040 | district temperature avg | 222 | 81.5% at 0.9, 81.5% at 0.95, 83.3% at 0.99 | truth above in 100% of 37 failures; most from minute 4.8 to 9.8 of the loss, in 1 district(s) |
| varied-inside-100-30-930040 | sensor temperature avg | 12284 | 95.9% at 0.99 | truth above in 100% of 507 failures; most from minute 5.3 to 9.8 of the loss, in 1 gateway(s) |
| varied-inside-100-30-935040 | sensor temperature avg | 8125 | 71.7% at 0.8, 76.3% at 0.9, 78.9% at 0.95, 83.1% at 0.99 | truth above in 99% of 1716 failures; most from minute 4.0 to 10.2 of the loss, in 4 gateway(s) |
| varied-inside-100-30-935040 | district temperature avg | 65 | 27.7% at 0.8, 27.7% at 0.9, 29.2% at 0.95, 30.8% at 0.99 | truth above in 100% of 45 failures; most from minute 4.0 to 10.0 of the loss, in 1 district(s) |
| varied-inside-400-30-930022 | district temperature avg | 234 | 91.9% at 0.95 | truth above in 100% of 19 failures; most from minute 2.7 to 5.8 of the loss, in 1 district(s) |
| varied-inside-400-30-930022 | district pm25 avg | 234 | 90.2% at 0.95, 90.2% at 0.99 | truth above in 100% of 23 failures; most from minute 3.0 to 6.0 of the loss, in 1 district(s) |
| varied-upwind-800-30-930030 | district temperature avg | 198 | 88.4% at 0.95, 91.4% at 0.99 | truth above in 100% of 17 failures; most from minute 2.3 to 5.2 of the loss, in 1 district(s) |
