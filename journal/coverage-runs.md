# Every run that missed

The output of `python -m benchmarks.accuracy.coverage`, against 0.1.0, for the last campaign of
[estimator-plumes.md](estimator-plumes.md), with seeds from 920000. A run is named by generator, scenario, gateways, minutes and seed.
`coverage-runs.csv` has the worst result of each run. The misses of 0.1.0 and of earlier estimators are in this file at `08ca50a`.

330 runs, 12576 core-seconds, 0 errors in the estimator.

## Runs that hold

| Runs | Of | Over all estimates | Districts apart | Each kind and scope |
| --- | --- | --- | --- | --- |
| All | 330 | 329 | 320 | 305 |
| No fire | 230 | 230 | 230 | 229 |
| Any fire | 100 | 99 | 90 | 76 |
| Upwind of the hole | 40 | 40 | 40 | 40 |
| In the hole, or at its edge | 60 | 59 | 50 | 36 |
| Of triple strength | 15 | 14 | 11 | 9 |

Miss over all estimates: heldout-plume-60-30-925042

## Interval score over the other campaign's

| Runs | Scope | 0.8 | 0.9 | 0.95 | 0.99 |
| --- | --- | --- | --- | --- | --- |
| all | district | 0.641 | 0.581 | 0.624 | 0.645 |
| all | sensor | 0.695 | 0.648 | 0.754 | 0.783 |
| generator: heldout | district | 0.644 | 0.580 | 0.622 | 0.630 |
| generator: heldout | sensor | 0.726 | 0.676 | 0.765 | 0.762 |
| generator: synth | district | 0.686 | 0.628 | 0.677 | 0.705 |
| generator: synth | sensor | 0.732 | 0.689 | 0.811 | 0.855 |
| generator: varied | district | 0.580 | 0.520 | 0.555 | 0.573 |
| generator: varied | sensor | 0.631 | 0.579 | 0.673 | 0.699 |
| kind: noise | district | 0.881 | 0.731 | 0.753 | 0.778 |
| kind: noise | sensor | 0.957 | 0.913 | 0.914 | 0.824 |
| kind: pm25 | district | 0.413 | 0.406 | 0.459 | 0.484 |
| kind: pm25 | sensor | 0.495 | 0.440 | 0.573 | 0.641 |
| kind: temperature | district | 0.724 | 0.661 | 0.702 | 0.711 |
| kind: temperature | sensor | 0.710 | 0.676 | 0.820 | 0.909 |

## Runs that hold for each kind and scope

| Scenario | Runs | 0.8 | 0.9 | 0.95 | 0.99 | All four | Sensors unknown | Districts unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout | 30 | 30 | 30 | 30 | 30 | 30 | 1.1% | 3.5% |
| front | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| plume | 20 | 15 | 14 | 12 | 14 | 12 | 0.0% | 0.0% |
| scattered | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| substation | 30 | 30 | 30 | 30 | 30 | 30 | 0.0% | 0.0% |
| cold | 20 | 20 | 20 | 20 | 20 | 20 | 0.0% | 0.0% |
| faulty | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| gaussian | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| heat | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| inside | 40 | 31 | 26 | 26 | 34 | 24 | 0.0% | 0.0% |
| long | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| radio | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| smoke | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| unseen | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| upwind | 40 | 40 | 40 | 40 | 40 | 40 | 0.0% | 0.0% |
| streets | 10 | 10 | 9 | 9 | 9 | 9 | 0.2% | 0.0% |
| streets-hole | 10 | 10 | 10 | 10 | 10 | 10 | 0.0% | 0.0% |
| all | 330 | 316 | 309 | 307 | 317 | 305 | 0.5% | 0.8% |

## Pooled coverage (runs that miss): all

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 330 | 98.5% (0) | 99.3% (0) | 99.5% (0) | 100.0% (0) | 0.8% |
| district noise leq | 330 | 98.4% (1) | 99.1% (2) | 99.5% (2) | 100.0% (0) | 0.8% |
| district noise sum | 330 | 98.5% (0) | 99.3% (0) | 99.5% (0) | 100.0% (0) | 0.8% |
| district pm25 avg | 330 | 98.7% (9) | 99.2% (13) | 99.4% (17) | 99.8% (10) | 0.8% |
| district pm25 sum | 330 | 98.7% (9) | 99.2% (13) | 99.4% (17) | 99.8% (10) | 0.8% |
| district temperature avg | 330 | 99.0% (4) | 99.4% (9) | 99.7% (8) | 99.9% (4) | 0.8% |
| district temperature sum | 330 | 99.0% (4) | 99.4% (9) | 99.7% (8) | 99.9% (4) | 0.8% |
| sensor noise avg | 330 | 93.8% (1) | 97.6% (1) | 98.9% (1) | 99.9% (0) | 0.5% |
| sensor noise leq | 330 | 93.9% (1) | 97.5% (1) | 98.8% (1) | 99.9% (0) | 0.5% |
| sensor noise sum | 330 | 93.8% (1) | 97.6% (1) | 98.9% (1) | 99.9% (0) | 0.5% |
| sensor pm25 avg | 330 | 94.6% (4) | 98.2% (4) | 99.3% (5) | 99.9% (4) | 0.7% |
| sensor pm25 sum | 330 | 94.6% (4) | 98.2% (4) | 99.3% (5) | 99.9% (4) | 0.7% |
| sensor temperature avg | 330 | 94.6% (5) | 98.2% (5) | 99.4% (4) | 100.0% (2) | 0.4% |
| sensor temperature sum | 330 | 94.6% (5) | 98.2% (5) | 99.4% (4) | 100.0% (2) | 0.4% |

## Pooled coverage (runs that miss): mostly_dark

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 149 | 99.1% (0) | 99.5% (0) | 99.7% (0) | 100.0% (1) | 3.0% |
| district noise leq | 149 | 98.7% (0) | 99.3% (0) | 99.6% (1) | 100.0% (0) | 3.0% |
| district noise sum | 149 | 99.1% (0) | 99.5% (0) | 99.7% (0) | 100.0% (1) | 3.0% |
| district pm25 avg | 148 | 98.9% (6) | 99.3% (6) | 99.4% (7) | 99.9% (3) | 3.0% |
| district pm25 sum | 148 | 98.9% (6) | 99.3% (6) | 99.4% (7) | 99.9% (3) | 3.0% |
| district temperature avg | 151 | 98.8% (6) | 99.2% (8) | 99.4% (8) | 99.9% (2) | 3.0% |
| district temperature sum | 151 | 98.8% (6) | 99.2% (8) | 99.4% (8) | 99.9% (2) | 3.0% |

## Pooled coverage (runs that miss): far

| Result | Runs | 0.8 | 0.9 | 0.95 | 0.99 | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| district noise avg | 65 | 99.2% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 4.8% |
| district noise leq | 65 | 98.9% (0) | 99.4% (0) | 99.7% (1) | 100.0% (0) | 4.8% |
| district noise sum | 65 | 99.2% (0) | 99.6% (0) | 99.8% (0) | 100.0% (0) | 4.8% |
| district pm25 avg | 65 | 99.1% (2) | 99.4% (3) | 99.5% (3) | 99.9% (1) | 4.8% |
| district pm25 sum | 65 | 99.1% (2) | 99.4% (3) | 99.5% (3) | 99.9% (1) | 4.8% |
| district temperature avg | 62 | 98.8% (1) | 99.4% (1) | 99.6% (1) | 100.0% (0) | 4.8% |
| district temperature sum | 62 | 98.8% (1) | 99.4% (1) | 99.6% (1) | 100.0% (0) | 4.8% |
| sensor noise avg | 227 | 95.7% (1) | 98.4% (1) | 99.2% (0) | 100.0% (0) | 0.9% |
| sensor noise leq | 227 | 95.6% (1) | 98.2% (1) | 99.1% (0) | 100.0% (0) | 0.9% |
| sensor noise sum | 227 | 95.7% (1) | 98.4% (1) | 99.2% (0) | 100.0% (0) | 0.9% |
| sensor pm25 avg | 223 | 96.0% (10) | 98.8% (7) | 99.6% (9) | 100.0% (4) | 1.3% |
| sensor pm25 sum | 223 | 96.0% (10) | 98.8% (7) | 99.6% (9) | 100.0% (4) | 1.3% |
| sensor temperature avg | 220 | 95.5% (7) | 98.6% (7) | 99.5% (5) | 100.0% (1) | 0.9% |
| sensor temperature sum | 220 | 95.5% (7) | 98.6% (7) | 99.5% (5) | 100.0% (1) | 0.9% |

## Every miss

| Run | Result | Estimates | Coverage | Failures |
| --- | --- | --- | --- | --- |
| heldout-plume-100-30-920022 | district temperature avg | 72 | 72.2% at 0.8, 76.4% at 0.9, 83.3% at 0.95 | truth above in 100% of 17 failures; most from minute 6.8 to 10.0 of the loss, in 1 district(s) |
| heldout-plume-100-30-920022 | sensor temperature avg | 8683 | 85.9% at 0.9, 90.4% at 0.95 | truth above in 90% of 833 failures; most from minute 5.7 to 10.8 of the loss, in 4 gateway(s) |
| heldout-plume-100-30-920027 | sensor pm25 avg | 6368 | 75.2% at 0.8, 80.1% at 0.9, 86.3% at 0.95, 96.2% at 0.99 | truth above in 99% of 1265 failures; most from minute 4.0 to 10.7 of the loss, in 4 gateway(s) |
| heldout-plume-100-30-920027 | district pm25 avg | 144 | 33.3% at 0.8, 35.4% at 0.9, 39.6% at 0.95, 92.4% at 0.99 | truth above in 100% of 87 failures; most from minute 4.0 to 10.2 of the loss, in 2 district(s) |
| heldout-plume-100-30-920047 | district pm25 avg | 216 | 92.1% at 0.95, 95.4% at 0.99 | truth above in 100% of 10 failures; most from minute 3.7 to 5.0 of the loss, in 1 district(s) |
| heldout-plume-100-30-925027 | sensor pm25 avg | 5947 | 68.3% at 0.8, 78.2% at 0.9, 87.9% at 0.95 | truth above in 0% of 1298 failures; most from minute 5.2 to 11.0 of the loss, in 4 gateway(s) |
| heldout-plume-100-30-925027 | district pm25 avg | 144 | 77.1% at 0.8 | truth above in 0% of 33 failures; most from minute 4.7 to 10.3 of the loss, in 1 district(s) |
| heldout-plume-200-30-925002 | district temperature avg | 287 | 86.8% at 0.9, 87.5% at 0.95, 94.8% at 0.99 | truth above in 100% of 36 failures; most from minute 5.0 to 9.8 of the loss, in 1 district(s) |
| heldout-plume-200-30-925002 | district pm25 avg | 144 | 81.2% at 0.9, 83.3% at 0.95, 93.1% at 0.99 | truth above in 100% of 24 failures; most from minute 6.8 to 10.2 of the loss, in 1 district(s) |
| heldout-plume-200-30-925002 | sensor temperature avg | 23162 | 92.5% at 0.95, 96.5% at 0.99 | truth above in 98% of 1747 failures; most from minute 4.7 to 10.2 of the loss, in 3 gateway(s) |
| heldout-plume-200-30-925002 | sensor pm25 avg | 12080 | 91.7% at 0.95, 96.4% at 0.99 | truth above in 76% of 1005 failures; most from minute 3.5 to 9.7 of the loss, in 5 gateway(s) |
| heldout-plume-400-30-920012 | district pm25 avg | 504 | 91.1% at 0.95, 96.2% at 0.99 | truth above in 100% of 45 failures; most from minute 5.3 to 11.3 of the loss, in 1 district(s) |
| heldout-plume-60-30-920042 | district pm25 avg | 144 | 67.4% at 0.8, 70.8% at 0.9, 75.0% at 0.95, 88.2% at 0.99 | truth above in 100% of 36 failures; most from minute 4.3 to 7.3 of the loss, in 2 district(s) |
| heldout-plume-60-30-925042 | sensor temperature avg | 5112 | 68.3% at 0.8, 71.8% at 0.9, 74.1% at 0.95, 83.2% at 0.99 | truth above in 100% of 1323 failures; most from minute 4.0 to 11.0 of the loss, in 3 gateway(s) |
| heldout-plume-60-30-925042 | district temperature avg | 72 | 25.0% at 0.8, 26.4% at 0.9, 26.4% at 0.95, 31.9% at 0.99 | truth above in 100% of 53 failures; most from minute 4.0 to 11.0 of the loss, in 1 district(s) |
| heldout-plume-60-30-925042 | district pm25 avg | 72 | 52.8% at 0.8, 72.2% at 0.9, 83.3% at 0.95 | truth above in 100% of 34 failures; most from minute 5.2 to 11.3 of the loss, in 1 district(s) |
| synth-inside-100-30-920062 | district pm25 avg | 72 | 75.0% at 0.8 | truth above in 100% of 18 failures; most from minute 5.2 to 8.2 of the loss, in 1 district(s) |
| synth-inside-100-30-920076 | district pm25 avg | 216 | 90.7% at 0.95 | truth above in 100% of 20 failures; most from minute 0.2 to 8.0 of the loss, in 1 district(s) |
| synth-inside-100-30-920104 | district pm25 avg | 72 | 77.8% at 0.8, 81.9% at 0.9, 84.7% at 0.95 | truth above in 100% of 11 failures; most from minute 5.0 to 6.3 of the loss, in 1 district(s) |
| synth-inside-100-30-925076 | district temperature avg | 72 | 87.5% at 0.9 | truth above in 100% of 9 failures; most from minute 4.8 to 6.2 of the loss, in 1 district(s) |
| synth-inside-100-30-925076 | district pm25 avg | 72 | 86.1% at 0.9, 91.7% at 0.95 | truth above in 100% of 10 failures; most from minute 3.7 to 5.0 of the loss, in 1 district(s) |
| synth-inside-100-30-925132 | sensor noise avg | 9879 | 76.6% at 0.8, 82.7% at 0.9, 87.0% at 0.95 | truth above in 4% of 1287 failures; most from minute 0.8 to 10.3 of the loss, in 4 gateway(s) |
| synth-inside-100-30-925132 | sensor noise leq | 9879 | 76.8% at 0.8, 83.2% at 0.9, 87.7% at 0.95 | truth above in 4% of 1217 failures; most from minute 0.8 to 10.3 of the loss, in 5 gateway(s) |
| synth-inside-100-30-925132 | district noise leq | 144 | 61.1% at 0.8, 72.2% at 0.9, 86.1% at 0.95 | truth above in 5% of 56 failures; most from minute 1.0 to 10.3 of the loss, in 1 district(s) |
| synth-inside-200-30-920006 | sensor temperature avg | 17549 | 76.6% at 0.8, 87.6% at 0.9 | truth above in 84% of 4108 failures; most from minute 2.8 to 10.8 of the loss, in 7 gateway(s) |
| synth-inside-200-30-920006 | sensor pm25 avg | 17621 | 74.5% at 0.8, 79.6% at 0.9, 83.4% at 0.95, 95.6% at 0.99 | truth above in 97% of 2918 failures; most from minute 3.8 to 10.8 of the loss, in 4 gateway(s) |
| synth-inside-200-30-920006 | district temperature avg | 216 | 62.0% at 0.8, 69.0% at 0.9, 75.9% at 0.95 | truth above in 99% of 67 failures; most from minute 3.7 to 11.2 of the loss, in 2 district(s) |
| synth-inside-200-30-920006 | district pm25 avg | 216 | 28.7% at 0.8, 29.2% at 0.9, 30.6% at 0.95, 49.5% at 0.99 | truth above in 100% of 150 failures; most from minute 3.7 to 10.7 of the loss, in 3 district(s) |
| synth-inside-200-30-920020 | sensor temperature avg | 18079 | 78.0% at 0.8, 87.7% at 0.9 | truth above in 96% of 2222 failures; most from minute 5.2 to 11.0 of the loss, in 5 gateway(s) |
| synth-inside-200-30-925006 | sensor pm25 avg | 17413 | 67.8% at 0.8, 80.1% at 0.9, 89.8% at 0.95 | truth above in 95% of 5610 failures; most from minute 3.7 to 10.8 of the loss, in 10 gateway(s) |
| synth-inside-200-30-925006 | district pm25 avg | 216 | 77.8% at 0.8, 81.0% at 0.9, 81.9% at 0.95, 96.3% at 0.99 | truth above in 100% of 39 failures; most from minute 3.7 to 11.2 of the loss, in 1 district(s) |
| synth-inside-200-30-925020 | district pm25 avg | 360 | 86.7% at 0.9, 88.3% at 0.95, 91.4% at 0.99 | truth above in 100% of 31 failures; most from minute 3.5 to 6.0 of the loss, in 2 district(s) |
| synth-inside-400-30-920090 | sensor temperature avg | 36197 | 75.1% at 0.8 | truth above in 93% of 9027 failures; most from minute 2.8 to 8.7 of the loss, in 14 gateway(s) |
| synth-inside-400-30-920090 | district temperature avg | 72 | 45.8% at 0.8, 50.0% at 0.9, 54.2% at 0.95 | truth above in 100% of 33 failures; most from minute 4.0 to 8.3 of the loss, in 1 district(s) |
| synth-inside-60-30-925118 | district noise leq | 72 | 87.5% at 0.9, 87.5% at 0.95 | truth above in 100% of 9 failures; most from minute 1.7 to 10.2 of the loss, in 1 district(s) |
| synth-inside-800-30-920048 | sensor temperature avg | 71895 | 75.7% at 0.8, 84.2% at 0.9, 90.6% at 0.95 | truth above in 97% of 11368 failures; most from minute 4.5 to 11.0 of the loss, in 17 gateway(s) |
| synth-inside-800-30-920048 | district temperature avg | 576 | 81.4% at 0.9, 82.3% at 0.95 | truth above in 100% of 102 failures; most from minute 5.3 to 11.0 of the loss, in 3 district(s) |
| synth-inside-800-30-920048 | district pm25 avg | 576 | 90.1% at 0.95 | truth above in 100% of 57 failures; most from minute 7.2 to 11.3 of the loss, in 2 district(s) |
| varied-inside-100-30-920067 | district temperature avg | 134 | 87.3% at 0.9, 89.6% at 0.95, 94.8% at 0.99 | truth above in 100% of 14 failures; most from minute 5.3 to 6.3 of the loss, in 2 district(s) |
| varied-inside-200-30-920004 | district pm25 avg | 316 | 86.4% at 0.9, 87.3% at 0.95 | truth above in 100% of 40 failures; most from minute 5.8 to 12.3 of the loss, in 1 district(s) |
| varied-inside-200-30-925004 | district temperature avg | 420 | 85.2% at 0.9, 87.4% at 0.95, 91.4% at 0.99 | truth above in 100% of 53 failures; most from minute 7.7 to 13.3 of the loss, in 2 district(s) |
| varied-inside-200-30-925004 | district pm25 avg | 504 | 82.5% at 0.9, 84.5% at 0.95, 93.1% at 0.99 | truth above in 94% of 78 failures; most from minute 7.0 to 11.8 of the loss, in 2 district(s) |
| varied-inside-60-30-925076 | district pm25 avg | 46 | 54.3% at 0.8, 54.3% at 0.9, 54.3% at 0.95 | truth above in 100% of 21 failures; most from minute 3.7 to 6.3 of the loss, in 1 district(s) |
| varied-inside-60-30-925076 | sensor pm25 avg | 1771 | 96.7% at 0.99 | truth above in 100% of 59 failures; most from minute 3.5 to 6.5 of the loss, in 1 gateway(s) |
| varied-streets-100-30-920052 | district pm25 avg | 792 | 84.8% at 0.9, 90.2% at 0.95, 97.0% at 0.99 | truth above in 36% of 120 failures; most from minute 1.5 to 14.0 of the loss, in 3 district(s) |
