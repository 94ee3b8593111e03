# Making it fast, and taking it to a million sensors

Records are in `runs/`. The reads have their own story in `reads.md`, and the grace in `grace.md`.

## Where the CPU went

At 40,000 sensors with no readers, the first working version spent 1.65 core-s a window: 0.9 in the three
replica processes, 0.54 in the workers and 0.2 in the read processes.

**A wrong guess:** that estimation would be the cost. The replicas spent more on HTTP and heartbeats.

| Change | Why |
|---|---|
| The link port parses HTTP with httptools, not aiohttp | aiohttp's handler, responses and timeouts were the largest part of a replica's profile |
| Heartbeats four times a second only around a close, and once a second between | Nothing else depends on noticing a dead peer quickly |
| Reports gather for 25 ms, not 15, and a call has one timer | Fewer syncs and messages |

Three alternating runs on an idle machine, `b63a1b0` against `f62a36d`: 1.34, 1.38 and 1.23 core-s a window before,
and 0.84, 0.90 and 0.93 after. The estimator also changed between the two. The replica processes alone went from
0.79–0.86 to 0.48–0.53.

Three times the baseline would need about 0.45 in all, and the estimator takes 0.2 of that. What is left of a
replica's profile is flat: TLS, a task for each request, SQLite. We did not write a native intake.

A sampling profile on the overloaded development machine put 58% in the event loop and then 20% in
`get_running_loop`. `perf` showed the first to be ordinary Python spread everywhere, and we did not chase the second.

## A million sensors

| | First run | After the change below |
|---|---|---|
| Wait: median, p99, worst | 1.77, 3.37, 4.00 s | 1.19, 2.45, 2.67 s |
| Central core-s a window | 63 | 49 |
| Link traffic a window | 121 MB | 67 MB |
| Newest reads, p99 | 1.04 s | 0.34 s |

A node's own counter gave it away: it stored 2,607 reports in a window, for 1,250 gateways. Gateways asked a second
replica after 0.4 s at most, a limit chosen to keep a paused node cheap. Here a healthy acknowledgement took longer
than that, so nearly everything was sent twice, which made it slower still. The limit now rises to three times the
usual acknowledgement. At 40,000 sensors a paused node still cost only 1.15 s. These are single runs, and other
commits lay between them.

Earlier, 4,000 gateways starting together never connected at all: the accept queue was longer than their timeout,
so nodes spent their time on handshakes with clients that had gone. See `live-runs.md`. The same collapse is what
ends three machines at 600,000 sensors, and nothing sheds that load yet.

## The deployment as it was meant

The plan was 800 gateways on 800 one-core machines. Only 620 could be had, so 180 of them ran two gateway
processes. Three 2-core nodes, ten minutes, seed 41, commit `33e0f39`, 500 reads a second. Sixty adjacent gateways
were killed for 490 s and brought back, twenty lost their uplink for 200 s, and the publishing node was killed for
120 s. All were faults of processes: no machine was cut off. `runs/harbourview-on-620-machines.json` is the record.

| | |
|---|---|
| Wait: median and worst of 60 windows | 0.34 s, 0.77 s |
| Lowest coverage at 95%, and unknown | 97.6%, none |
| Answers checked | 8,870,619, with no promise broken. Late data revised 20,066 averages |

**A wrong guess:** that 800 machines' handshakes and clocks would make this the slowest run. It was the quickest.
In every other run, 800 gateways wake in the same millisecond on four or eight cores, and that adds 0.2 to 0.4 s.

The other records were made at `c4b4a6e` (node killed, lossy links, the first million), `33e0f39` (those named
"second") and `7555dfb` (the rest).

## Half the city, and the new estimator

Two things were unmeasured. The deadline with half the city dead rested on the estimator's own timing, on one core.
And the estimator had been rebuilt since the run above.

Three cities ran side by side, twice. Each had three 2-core nodes, 800 gateways on four 4-core machines, and 500 reads
a second, for five minutes. The publishing node was killed 0.1 s after a close, for 60 s. Machines differ, so the old
and new code swapped machines between the rounds, and ran the same seed within each.

| Dead | Commit | Seed | Median wait | Worst | Core-s a window | Memory | Lowest coverage | Answers checked |
|---|---|---|---|---|---|---|---|---|
| 400 | `ddcb8a8` | 51 | 0.71 s | 1.36 s | 5.3 | 2.3 GB | 98.1% | 4,570,976 |
| 400 | `ddcb8a8` | 53 | 0.65 s | 1.30 s | 5.4 | 2.2 GB | 98.6% | 4,543,465 |
| 60 | `ddcb8a8` | 52 | 0.43 s | 0.83 s | 4.7 | 1.9 GB | 98.4% | 4,554,323 |
| 60 | `33e0f39` | 52 | 0.47 s | 0.93 s | 4.0 | 1.9 GB | 96.7% | 4,554,431 |
| 60 | `ddcb8a8` | 54 | 0.47 s | 0.97 s | 4.2 | 2.0 GB | 98.1% | 4,503,191 |
| 60 | `33e0f39` | 54 | 0.44 s | 0.85 s | 4.3 | 1.9 GB | 97.0% | 4,463,174 |

No promise was broken, and no read was refused or failed. The records are `runs/half-the-city-*` and
`runs/harbourview-*-estimator-*`.

**The wait followed the machines, not the code.** One set gave 0.83 and 0.85 s, and the other 0.93 and 0.97 s. So the
new code may cost 0.04 s or nothing, which two pairs cannot tell apart. The margin to 1 s is thin.

At `baa81d7` the same two cases ran once each on one machine, with every role pinned to its own cores (`runs/one-machine-*`). With 60 dead the
median wait was 0.39 s and the worst 0.97 s, for 4.8 core-seconds a window. With 400 it was 0.49 and 1.09 s, for 4.6. No promise was broken.

**The kill is not the slow moment.** Its window took 0.5 to 0.9 s. In five runs of six the worst window was the first of a
silence, which waits out the grace.

**The new bounds score worse here.** They leave room for a fire that no live sensor would see, and these runs have
none. Interval scores at 95%, old and then new, where lower is better:

| Seed | | Temperature | PM2.5 | Noise |
|---|---|---|---|---|
| 52 | Districts | 0.22, 0.29 | 1.67, 4.48 | 1.49, 1.81 |
| 54 | Districts | 0.15, 0.24 | 0.98, 12.6 | 1.88, 1.73 |
| 52 | Sensors | 1.41, 2.56 | 10.9, 42.6 | 16.1, 17.6 |
| 54 | Sensors | 1.22, 2.15 | 8.36, 74.9 | 20.1, 21.3 |

The half-city outage lasted four minutes. One of hours was not run live.

## Not tried

- Sending halos only when a cell has a hole near its edge. Halos add 46% to the sensors that cells hold, and are
  the likeliest reason that traffic for each sensor grows by 38%.
- Keeping only a node's own cells' sensor lists in its processes.
