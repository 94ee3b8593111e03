# The baseline

The baseline is commit `11cb09f53975acdde485376f023fd9da2262091a`, the first to pass this run:

```sh
vicinal bench --minutes 10 --cores 2 --fault kill --json
```

That is 40,000 sensors, 800 gateway processes and three nodes on two cores each, with TLS and fsync. Sixty
adjacent gateways were killed for 490 s, and twenty others delivered 200 s late. The publishing node was killed
0.1 s after a close and restarted 120 s later. Clients made 500 reads a second. The seed was 0.

The machine was a 32-core AMD EPYC VM, with Python 3.11. It was badly overloaded by other jobs, at a load average
of about 40 that rose past 1,000, and they were not kept off the nodes' cores. So the times below overstate what the code costs.
To compare a later version's speed, run both alternately on a quiet machine. Do not use these times.

| 95% bounds of averages | Estimates | Coverage | Interval score |
|---|---|---|---|
| Sensor temperature | 60,603 | 98.0% | 1.418 |
| Sensor PM2.5 | 60,393 | 96.7% | 9.551 |
| Sensor noise | 60,497 | 98.3% | 16.59 |
| District temperature | 706 | 98.7% | 0.2546 |
| District PM2.5 | 725 | 99.4% | 1.270 |
| District noise | 706 | 99.4% | 1.785 |

The estimates include those for reports that merely missed the grace, so their number, and with it the score,
depends on the machine's load.

| | |
|---|---|
| Wait for districts: median, p99 and maximum of 60 windows | 1.46 s, 3.99 s, 3.99 s |
| Wait for sensors | 1.56 s, 4.13 s, 4.13 s |
| Unknown | None |
| Answers checked | 9,240,490. No promise was broken, and late data revised 27,395 averages |
| Reads | Median 11 ms, p99 2.5 s. 1,537 of 294,245 were refused, and none failed |
| Central CPU, all nodes | 9.4 core-s a window, most of it for reads |
| Central memory, all nodes | 2,027 MB |
| Central traffic a window | 3.3 MB with gateways and peers, 27 MB with readers |
| Gateways | 5,988 MB together, 0.06% of a core each, 375 bytes a report |

Without readers (`--minutes 2 --reads 0`, one run) the nodes used 1.32 core-s a window and 1,133 MB, and the
wait's median and maximum were 1.21 s and 2.27 s. That is 303,000 sensors for each fully used central core.

## The attempt that failed

Commit `b63a1b0` failed the same run. PM2.5 bounds held the truth for 92.98% of the 51,725 estimates of the
killed gateways' sensors, against a floor of 93%. With the scattered late gateways counted in, it was 93.8%: easy
estimates hid the miss, which showed only because sums are scored for the killed gateways alone. A replay of the
same story gave 92.8%, so the cause was in the estimator. After its next changes the replay gave 95.7%, and the
live run was repeated unchanged. This seed has therefore been seen by the estimator's author: it is not a fresh
test of coverage.
