# Level 4, timed against the last release and the baseline

All runs were on a 32-core AMD EPYC virtual machine that ran nothing else, with the two commits in turn. Cells give every run, in order.
Small trials ran side by side, on separate cores (`taskset`) and networks (`unshare -n`). For the live trials, ec1130d2 had
[the patch](../benchmarks/scale/README.md#on-one-machine) that gives its bench the same trials. CPU is in core-seconds a window, for all three nodes.

## The main job

`vicinal bench --gateways 800 --minutes 1 --fault kill --json`, on 22 cores. No run here broke a promise.

| | ec1130d2 | 74209f76 | Target |
|---|---|---|---|
| CPU | 4.36, 3.84, 3.49 | 4.27, 4.10, 3.68 | |
| Of which intake | 1.63, 1.46, 1.35 | 1.89, 1.82, 1.59 | |
| Median wait, s | 0.75, 0.73, 0.67 | 0.73, 0.69, 0.65 | No slower. Met |
| Worst wait, s | 1.02, 1.54, 0.81 | 1.03, 0.98, 0.91 | |

The same with `--minutes 0.7`, so that two of the four windows begin an outage. The baseline's bench loses no readings, so its load is lighter.

| | 11cb09f | 74209f76 |
|---|---|---|
| CPU | 6.05, 7.29, 6.26 | 4.37, 4.31, 4.13 |
| Median wait, s | 2.17, 2.20, 2.16 | 0.89, 1.03, 0.89 |
| Worst wait, s | 2.66, 2.70, 2.72 | 1.27, 1.38, 1.27 |
| The last window, which begins no outage, s | 0.23, 0.32, 0.21 | **0.70, 0.63, 0.62** |
| A read's p99, ms | 84, 95, 68 | **192, 129, 127** |

`benchmarks/scale/rows.py small --minutes 1`, on ten cores: 40,000 sensors, 500 reads a second and no failed node.

| | ec1130d2 | 74209f76 | Target |
|---|---|---|---|
| CPU | 3.60, 3.10, 3.00 | 3.43, 3.32, 3.08 | 0.6 times. **Missed**: 1.07, within the range |
| A read's p99, ms | 44, 18, 19 | 19, 19, 18 | 80. Met |
| Median wait, s | 0.54, 0.52, 0.43 | 0.45, 0.42, 0.39 | |
| Worst wait, s | 0.77, 0.74, 0.73 | 0.72, 0.70, 0.76 | |

## A storm, a lost node and 1% of packets dropped

`rows.py storm-and-kill --minutes 2`, with 50,000 gateways. `nft` dropped 1% of all packets, those of peers and readers too.

| | ec1130d2 | 7ef59a3c | Target |
|---|---|---|---|
| Live sensors estimated, % | 0.013, 2.8, 2.9 | 0.003, 0.002, 0.003 | 0.1, and 0.01 as a stretch. Met |
| Results `overloaded` | 0, 165,046, 180,988 | 0, 0, 0 | None. Met |
| Worst wait, s | 9.6, 9.2, 9.3 | 6.0, 5.3, 5.6 | |
| Median wait, s | 2.3, 2.7, 2.5 | **4.5, 3.6, 3.8** | |
| CPU | 28.8, 30.8, 30.5 | 25.6, 19.6, 20.9 | |
| Of which intake | 20.8, 22.3, 22.1 | 14.2, 10.8, 11.5 | |
| Results that lacked on-time readings at the last read | 0, 0, 0 | **20**, 0, 0 | None |

Under loss every window is slower than on HTTPS, probably because some report always needs the hedge.

**The first run failed, and the cause is not known.** 20 results are about one gateway's report. The script cut the message before its window, and the folder was not kept.
The bench reads all windows again 6 s after the last close, and that window's last report was stored at 5.0 s. So the guess is a revision that had not yet been published. Further runs neither showed that nor found a loss:

| Further runs | Result |
|---|---|
| Full size at 51cd434f, once, read again both at 6 s and after 30 s more | Nothing broken, in 24.5 million results. None changed its `observed` between the two reads. 0.002% estimated, none `overloaded`, waits of 3.8 and 5.4 s |
| 2,000 gateways at d5fcac45, with 12% of datagrams dropped: six runs as above, and six with 30 s to drain | Nothing broken |
| 1,500 gateways at 74209f76, with 15% or 25% of their packets dropped: twelve runs | Nothing broken |

## A million

`rows.py flapping-million --minutes 1` and `million-and-kill`, side by side on 16 cores each. **There was time for only one run of each.** The first has eight days of habits.
The nodes learned from 9 to 12 windows of history, and the host was busier in the new commit's runs.

| | ec1130d2 | 51cd434f | Target |
|---|---|---|---|
| Flapping: workers' CPU | 28.4 | 23.5, or 0.83 times | Half. **Missed** |
| All CPU | 44.3 | 36.7 | |
| Median and worst wait, s | 4.3, 8.5 | 3.3, 5.8 | |
| The largest node, GB | 4.3 | 3.8 | 2.5. **Missed** |
| A node killed: all CPU | 30.4 | 23.7, or 0.78 times | Half, for a run with no kill. **Missed** |
| Median and worst wait, s | 2.4, 6.1 | 2.1, 4.9 | No longer. Met |
| Live sensors estimated | 0.065% | None | |

ec1130d2's flapping run **failed**: at the last read 3,844 results lacked late data, and 870 on-time readings. It had no time to drain either, and was not traced. The other three broke nothing.

## Reads

`benchmarks/api/crowd.py --connections 400`, and `--gateways 20000 --connections 800 --reads point --warm 10`. Each commit's own code checked every answer, and none was wrong.
With ec1130d2's nodes behind `--python`, the script fails on an import and the checker follows a newer rule for points. So copy it there, and change `core.sensors.places` to `core.places`.

| Answers a second on one core | ec1130d2 | d5fcac45 | Target |
|---|---|---|---|
| Districts | 10,582, 5,282, 7,535 | 13,985, 12,440, 12,811 | Twice. **Missed**: 1.7 |
| Sensors | 4,849, 4,014, 4,450 | 15,031, 13,059, 20,268 | Twice. Met: 3.4 |
| New addresses | 997, 980, 962 | 7,526, 10,119, 13,145 | |
| New addresses, at a million | 364, 426, 374 | 6,366, 6,160, 8,341 | 7,000. **Missed** |

ec1130d2 spent much of its core on refusing this crowd, so those ratios overstate the gain in an answer's cost. The new commit refused none.

`benchmarks/api/day.py --reads 5` read copies of one site of 40,000 sensors, on three cores. Its caches were still being built, so each row is one run. The rows' digests were equal in both releases.

| A sensor's day as Arrow, ms | ec1130d2 | d5fcac45 | Target |
|---|---|---|---|
| Not cached | 7,426 | 7,442 | 30. **Missed** |
| Partly cached | 4,191 | 4,902 | |
| Cached | 565 | 21 | 30. Met |

Cached, JSON took 422 and 96 ms.

## Loading

`Past` built the blocks of 12,000 synthetic devices in 300 s windows, on eight cores and with no nodes. ec1130d2 took 86, 81 and 83 s for 20 windows, which would be 10 hours for a month.
d5fcac45 took 165 s for 200 windows, or 2 hours for a month. Its other two runs were stopped at my limit of 175 s, so that is its best. The target is one hour, for which [more cores are needed](loading-in-stretches.md).
In the first 19 windows, the counts and means of heard sensors had the same sums in both.

## `many`

`rows.py many --minutes 1` ran once at 52502470, after the mends for returning gateways, and not beside ec1130d2. It broke nothing, and no live sensor was estimated,
where [85eb3062](failover.md#many-on-the-quiet-machine-again) had estimated some in all three runs. CPU was 18.9, of which intake 10.1. The median wait was 2.6 s and the worst 5.0, so those targets are still missed.
