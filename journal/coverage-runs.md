# Every run that missed

The output of `python -m benchmarks.accuracy.coverage`, against 0.1.0, for the last campaign of
[estimator-plumes.md](estimator-plumes.md), with seeds from 910000. A run is named by generator, scenario, gateways, minutes and seed.
`coverage-runs.csv` has the worst result of each run. The misses of 0.1.0 and of earlier estimators are in this file at `08ca50a`.

330 runs, 13066 core-seconds, 0 errors in the estimator.

## Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 330 | 322 | 310 |
| No fire | 230 | 230 | 230 | 229 |
| Any fire | 100 | 100 | 92 | 81 |
| Upwind of the hole | 40 | 40 | 39 | 38 |
| In the hole, or at its edge | 60 | 60 | 53 | 43 |
| Of triple strength | 15 | 15 | 12 | 11 |

Miss over all estimates:

## Interval score over the other campaign's

| Runs | Scope | 0.8 | 0.9 | 0.95 | 0.99 |
| --- | --- | --- | --- | --- | --- |
| all | district | 0.632 | 0.572 | 0.614 | 0.642 |
| all | sensor | 0.692 | 0.646 | 0.754 | 0.788 |
| generator: heldout | district | 0.629 | 0.561 | 0.597 | 0.618 |
| generator: heldout | sensor | 0.711 | 0.662 | 0.763 | 0.768 |
| generator: synth | district | 0.666 | 0.609 | 0.660 | 0.699 |
| generator: synth | sensor | 0.720 | 0.679 | 0.802 | 0.849 |
| generator: varied | district | 0.586 | 0.527 | 0.563 | 0.578 |
| generator: varied | sensor | 0.643 | 0.592 | 0.686 | 0.718 |
| kind: noise | district | 0.874 | 0.728 | 0.753 | 0.776 |
| kind: noise | sensor | 0.958 | 0.913 | 0.914 | 0.827 |
| kind: pm25 | district | 0.415 | 0.407 | 0.460 | 0.496 |
| kind: pm25 | sensor | 0.486 | 0.436 | 0.572 | 0.651 |
| kind: temperature | district | 0.695 | 0.632 | 0.669 | 0.688 |
| kind: temperature | sensor | 0.711 | 0.676 | 0.819 | 0.909 |

## Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 1.8% | 4.6% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| plume | 20 | 16 | 14 | 14 | 16 | 13 | 0.1% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 19 | 20 | 19 | 0.0% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 34 | 33 | 30 | 36 | 30 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 39 | 39 | 38 | 38 | 38 | 0.0% | 0.0% |
| streets | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.1% | 0.0% |
| all | 330 | 319 | 316 | 311 | 320 | 310 | 0.8% | 1.0% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 98.4% (0) | 99.1% (0) | 99.4% (1) | 99.9% (0) | 1.0% |
| district noise leq | 330 | 98.3% (0) | 99.1% (0) | 99.5% (0) | 100.0% (0) | 1.0% |
| district noise sum | 330 | 98.4% (0) | 99.1% (0) | 99.4% (1) | 99.9% (0) | 1.0% |
| district pm25 avg | 330 | 98.9% (3) | 99.3% (6) | 99.5% (10) | 99.8% (8) | 1.0% |
| district pm25 sum | 330 | 98.9% (3) | 99.3% (6) | 99.5% (10) | 99.8% (8) | 1.0% |
| district temperature avg | 330 | 99.2% (5) | 99.6% (5) | 99.8% (7) | 100.0% (3) | 0.9% |
| district temperature sum | 330 | 99.2% (5) | 99.6% (5) | 99.8% (7) | 100.0% (3) | 0.9% |
| sensor noise avg | 330 | 94.0% (0) | 97.7% (0) | 98.9% (0) | 99.9% (0) | 0.8% |
| sensor noise leq | 330 | 94.1% (0) | 97.6% (0) | 98.8% (0) | 99.9% (0) | 0.8% |
| sensor noise sum | 330 | 94.0% (0) | 97.7% (0) | 98.9% (0) | 99.9% (0) | 0.8% |
| sensor pm25 avg | 330 | 95.1% (2) | 98.3% (5) | 99.3% (6) | 99.9% (3) | 0.9% |
| sensor pm25 sum | 330 | 95.1% (2) | 98.3% (5) | 99.3% (6) | 99.9% (3) | 0.9% |
| sensor temperature avg | 330 | 94.7% (4) | 98.3% (4) | 99.4% (3) | 100.0% (1) | 0.7% |
| sensor temperature sum | 330 | 94.7% (4) | 98.3% (4) | 99.4% (3) | 100.0% (1) | 0.7% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 156 | 98.4% (1) | 99.1% (3) | 99.4% (5) | 99.9% (0) | 3.6% |
| district noise leq | 156 | 98.4% (0) | 99.2% (1) | 99.5% (3) | 100.0% (0) | 3.6% |
| district noise sum | 156 | 98.4% (1) | 99.1% (3) | 99.4% (5) | 99.9% (0) | 3.6% |
| district pm25 avg | 156 | 99.2% (4) | 99.4% (5) | 99.6% (9) | 99.9% (3) | 3.7% |
| district pm25 sum | 156 | 99.2% (4) | 99.4% (5) | 99.6% (9) | 99.9% (3) | 3.7% |
| district temperature avg | 154 | 99.3% (2) | 99.7% (4) | 99.8% (4) | 100.0% (1) | 3.7% |
| district temperature sum | 154 | 99.3% (2) | 99.7% (4) | 99.8% (4) | 100.0% (1) | 3.7% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 73 | 98.7% (0) | 99.2% (1) | 99.5% (1) | 100.0% (0) | 6.0% |
| district noise leq | 73 | 98.6% (0) | 99.3% (0) | 99.6% (1) | 100.0% (0) | 6.0% |
| district noise sum | 73 | 98.7% (0) | 99.2% (1) | 99.5% (1) | 100.0% (0) | 6.0% |
| district pm25 avg | 72 | 99.4% (2) | 99.6% (1) | 99.8% (2) | 100.0% (0) | 6.0% |
| district pm25 sum | 72 | 99.4% (2) | 99.6% (1) | 99.8% (2) | 100.0% (0) | 6.0% |
| district temperature avg | 72 | 99.3% (3) | 99.6% (3) | 99.8% (3) | 100.0% (0) | 6.0% |
| district temperature sum | 72 | 99.3% (3) | 99.6% (3) | 99.8% (3) | 100.0% (0) | 6.0% |
| sensor noise avg | 232 | 95.9% (2) | 98.5% (1) | 99.2% (0) | 100.0% (0) | 1.6% |
| sensor noise leq | 232 | 95.9% (2) | 98.4% (0) | 99.2% (0) | 100.0% (0) | 1.6% |
| sensor noise sum | 232 | 95.9% (2) | 98.5% (1) | 99.2% (0) | 100.0% (0) | 1.6% |
| sensor pm25 avg | 231 | 96.8% (7) | 99.0% (7) | 99.5% (7) | 99.9% (3) | 1.8% |
| sensor pm25 sum | 231 | 96.8% (7) | 99.0% (7) | 99.5% (7) | 99.9% (3) | 1.8% |
| sensor temperature avg | 227 | 96.2% (6) | 98.9% (6) | 99.6% (3) | 100.0% (0) | 1.4% |
| sensor temperature sum | 227 | 96.2% (6) | 98.9% (6) | 99.6% (3) | 100.0% (0) | 1.4% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-plume-100-30-910022 | district pm25 avg | 72 | 95.8% at 0.99 | truth above in 100% of 3 failures; most from minute 1.5 to 1.8 of the loss, in 1 district(s) |
| heldout-plume-100-30-910037 | district temperature avg | 144 | 75.7% at 0.8, 77.1% at 0.9, 77.8% at 0.95, 88.9% at 0.99 | truth above in 100% of 32 failures; most from minute 5.2 to 11.3 of the loss, in 1 district(s) |
| heldout-plume-100-30-915022 | district temperature avg | 144 | 68.1% at 0.8, 70.8% at 0.9, 75.7% at 0.95, 93.8% at 0.99 | truth above in 100% of 35 failures; most from minute 4.5 to 10.0 of the loss, in 1 district(s) |
| heldout-plume-100-30-915022 | district pm25 avg | 144 | 63.9% at 0.8, 66.0% at 0.9, 68.1% at 0.95, 84.0% at 0.99 | truth above in 100% of 46 failures; most from minute 3.7 to 10.0 of the loss, in 1 district(s) |
| heldout-plume-100-30-915022 | sensor pm25 avg | 5664 | 85.9% at 0.9, 90.1% at 0.95, 95.4% at 0.99 | truth above in 100% of 558 failures; most from minute 3.3 to 9.7 of the loss, in 2 gateway(s) |
| heldout-plume-100-30-915047 | sensor temperature avg | 9870 | 72.8% at 0.8, 83.3% at 0.9, 90.2% at 0.95 | truth above in 4% of 2687 failures; most from minute 5.0 to 11.2 of the loss, in 4 gateway(s) |
| heldout-plume-200-30-910002 | district pm25 avg | 216 | 83.8% at 0.9, 85.6% at 0.95, 91.7% at 0.99 | truth above in 100% of 31 failures; most from minute 2.3 to 6.3 of the loss, in 1 district(s) |
| heldout-plume-200-30-915007 | district pm25 avg | 144 | 85.4% at 0.9, 91.0% at 0.95 | truth above in 100% of 21 failures; most from minute 3.3 to 9.8 of the loss, in 1 district(s) |
| heldout-plume-200-30-915007 | sensor pm25 avg | 12252 | 92.5% at 0.95 | truth above in 100% of 916 failures; most from minute 3.2 to 11.0 of the loss, in 5 gateway(s) |
| heldout-plume-60-30-910042 | sensor temperature avg | 5112 | 77.3% at 0.8, 86.5% at 0.9, 91.8% at 0.95 | truth above in 83% of 692 failures; most from minute 3.7 to 11.2 of the loss, in 2 gateway(s) |
| heldout-plume-60-30-910042 | sensor pm25 avg | 3744 | 86.0% at 0.9, 91.0% at 0.95 | truth above in 28% of 337 failures; most from minute 1.7 to 10.2 of the loss, in 2 gateway(s) |
| synth-inside-100-30-915062 | sensor pm25 avg | 10461 | 69.2% at 0.8, 86.8% at 0.9 | truth above in 97% of 3217 failures; most from minute 3.5 to 10.0 of the loss, in 6 gateway(s) |
| synth-inside-100-30-915062 | district pm25 avg | 144 | 90.3% at 0.95 | truth above in 100% of 14 failures; most from minute 8.0 to 9.3 of the loss, in 2 district(s) |
| synth-inside-100-30-915104 | district temperature avg | 288 | 92.4% at 0.95 | truth above in 100% of 22 failures; most from minute 4.5 to 5.7 of the loss, in 3 district(s) |
| synth-inside-200-30-910020 | sensor pm25 avg | 16825 | 71.3% at 0.8, 76.3% at 0.9, 80.6% at 0.95 | truth above in 99% of 3265 failures; most from minute 2.7 to 7.2 of the loss, in 6 gateway(s) |
| synth-inside-200-30-910020 | district pm25 avg | 288 | 73.6% at 0.8, 74.3% at 0.9, 75.0% at 0.95, 88.5% at 0.99 | truth above in 100% of 72 failures; most from minute 2.7 to 7.5 of the loss, in 2 district(s) |
| synth-inside-200-30-915006 | sensor pm25 avg | 18712 | 87.6% at 0.9, 91.1% at 0.95, 96.5% at 0.99 | truth above in 100% of 1674 failures; most from minute 3.0 to 6.0 of the loss, in 6 gateway(s) |
| synth-inside-200-30-915006 | district pm25 avg | 288 | 83.3% at 0.9, 84.0% at 0.95, 89.2% at 0.99 | truth above in 100% of 46 failures; most from minute 2.7 to 6.3 of the loss, in 2 district(s) |
| synth-inside-200-30-915020 | district pm25 avg | 216 | 88.4% at 0.95, 96.8% at 0.99 | truth above in 100% of 25 failures; most from minute 4.2 to 6.3 of the loss, in 2 district(s) |
| synth-inside-400-30-910034 | district pm25 avg | 360 | 92.5% at 0.95 | truth above in 100% of 27 failures; most from minute 7.3 to 11.3 of the loss, in 1 district(s) |
| synth-inside-400-30-910090 | sensor temperature avg | 34618 | 73.6% at 0.8, 87.4% at 0.9 | truth above in 96% of 9135 failures; most from minute 3.3 to 11.0 of the loss, in 13 gateway(s) |
| synth-inside-400-30-910090 | district temperature avg | 72 | 37.5% at 0.8, 43.1% at 0.9, 52.8% at 0.95 | truth above in 100% of 41 failures; most from minute 4.5 to 11.0 of the loss, in 1 district(s) |
| synth-upwind-100-30-915131 | district pm25 avg | 216 | 65.7% at 0.8, 68.5% at 0.9, 68.5% at 0.95, 76.4% at 0.99 | truth above in 100% of 68 failures; most from minute 1.8 to 10.7 of the loss, in 1 district(s) |
| synth-upwind-100-30-915131 | sensor pm25 avg | 9095 | 92.2% at 0.95, 96.1% at 0.99 | truth above in 100% of 355 failures; most from minute 4.0 to 9.7 of the loss, in 1 gateway(s) |
| synth-upwind-800-30-915047 | district pm25 avg | 432 | 88.4% at 0.95, 91.7% at 0.99 | truth above in 100% of 36 failures; most from minute 4.7 to 9.5 of the loss, in 1 district(s) |
| varied-cold-200-30-910006 | district noise avg | 276 | 92.4% at 0.95 | truth above in 48% of 21 failures; most from minute 2.7 to 5.2 of the loss, in 2 district(s) |
| varied-inside-100-30-910040 | district temperature avg | 68 | 48.5% at 0.8, 50.0% at 0.9, 55.9% at 0.95 | truth above in 100% of 34 failures; most from minute 5.3 to 10.2 of the loss, in 1 district(s) |
| varied-inside-400-30-910058 | sensor temperature avg | 63000 | 76.8% at 0.8, 81.0% at 0.9, 84.1% at 0.95 | truth above in 0% of 10021 failures; most from minute 6.5 to 11.7 of the loss, in 9 gateway(s) |
| varied-inside-400-30-910058 | district temperature avg | 225 | 92.0% at 0.95 | truth above in 0% of 18 failures; most from minute 8.8 to 11.3 of the loss, in 1 district(s) |
| varied-inside-60-30-915076 | district temperature avg | 126 | 69.8% at 0.8, 70.6% at 0.9, 72.2% at 0.95, 85.7% at 0.99 | truth above in 100% of 35 failures; most from minute 2.8 to 9.8 of the loss, in 1 district(s) |
| varied-inside-60-30-915076 | sensor temperature avg | 9513 | 96.9% at 0.99 | truth above in 100% of 293 failures; most from minute 2.8 to 9.8 of the loss, in 2 gateway(s) |
