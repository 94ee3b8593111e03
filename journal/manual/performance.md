# Details behind docs/performance.md

Passages that [the page](../../docs/performance.md) shortens or leaves out, in its order.

A year of 40,000 sensors takes 0.58 TB when every reading arrives, and 0.96 TB when many are lost
(`python benchmarks/disk.py calm` and `radio`, which scale up an hour of 10,000 sensors). Longer windows take less, and
`retention_days` or an [archive](../../docs/archive.md) sets a ceiling. The gateway's figures are from `python -m benchmarks.gateway.process`, with and without
`--loss 0.02`, and from `du` of a new environment after `pip install ./deploy/gateway`. Pip and setuptools are 26 MB of it.

Those virtual machines were driven by [benchmarks/scale](../../benchmarks/scale/README.md), and spend about half a core on their network.

Each row below is one run of 60 to 90 s of `python benchmarks/scale/rows.py TRIAL`. Each node has two cores of one 32-core
machine, which this page calls the **shared machine**.
They are of gateways on HTTPS, and the last three start cold. No promise was broken, and only the storm had results that were `overloaded`.

| Trial | Gateways | Sensors | Fault | Median wait | Worst | Core-seconds a window | GB a node |
|---|---|---|---|---|---|---|---|
| `small` | 800 | 40,000 | | 0.41 s | 0.59 s | 3.1 | 0.4 |
| `million` | 20,000 | 1,000,000 | | 1.3 s | 2.6 s | 15.7 | 3.2 |
| `two-million` | 40,000 | 2,000,000 | A node is killed | 3.4 s | 7.2 s | 45 | 5.9 |
| `many` | 50,000 | 400,000 | A node is killed | 2.5 s | 5.3 s | 27 | 2.6 |
| `storm` | 50,000 | 400,000 | All reconnect | 2.7 s | 8.8 s | 35 | 2.5 |

**Fifteen 2-core nodes are too few for 250,000 gateways** and two million sensors, where a virtual network takes a share of their cores. In one run in three zones, with a storm of
reconnections and the loss of a zone, the median wait was 5.5 s and the worst 31 s. Of the cells' windows, 2.7% missed their 15 s, and 0.7% of live sensors were first estimated
or unknown. Nodes sent 265 MB a window between zones. [The journal](../../journal/where-the-time-goes.md) has the method.

With no readers and no failing node, 40,000 sensors waited 0.37 s at the median and 0.52 s at worst, for 0.76 core-seconds
a window. That is one run of 90 s on the shared machine, with gateways of 0.1.0.

## A list of ten million sensors

One 2-core node of fifteen, with no peers or gateways (`python benchmarks/scale/lists.py DIR`). The ranges are of two or three
runs on the shared machine, and the rest is of one.

| Step | Time | Memory |
|---|---|---|
| `vicinal init` | 5 minutes | 5.8 GB |
| The node's start, until its read port answers | 10 to 13 s | 1.7 to 1.9 GB then. 3.7 GB with its 33 empty models, and the sensors of all 165 cells |
| `vicinal apply` of a list that lacks one sensor, on five cores that it shares with the running nodes | 30 to 37 s | 1.6 GB |

A list with quotes, labels or calibrations takes several times as long to read. From 100,000 sensors up, an edit stores and
sends only the gateways that have changed.

## Overload and recovery

Each is one run, on the shared machine unless it says otherwise.

- **A failed or slow node.** At 40,000 sensors, with 20 gateways falling silent in the same window, the worst wait was
  0.9 s when a node was killed, paused, powered off or cut off. It was 1.5 to 1.8 s with a slow disk, CPU or network
  (`benchmarks/recovery/failover.py`). If gateways fall silent while one node's link has a long delay, that window waits 3.5 s.
- **A storm of reconnections.** Gateways that send datagrams have no connection to lose. For each that uses HTTPS, a node needs about 1.1 ms of CPU. If all can be in within
  10.5 s of the close, the window waits for them. For 50,000 gateways on three 2-core nodes that is marginal. In the table's run of `storm`,
  two windows had 241,000 results `overloaded` until their reports came, and waits were normal after 25 s. In a run on a faster host,
  the window took 9.8 s and was whole. On a site of that size, a gateway whose calls keep being shed waits up to a minute between them.
- **A stall.** With a million sensors, all nodes were paused for 20 s. Later windows took at most 7.5 s, and waits were
  normal after 24 s. Until then, many sensors were unknown.
- **A power cut.** With a million sensors and one node still away, every cell published 19 s after power returned.
  The windows that were missed [wait for that node](../../docs/guarantees.md#restarts).
- **Far too little CPU.** With a million sensors and one core for all three nodes, gateways lost their connections and most
  sensors were unknown. Districts could be read only after up to 28 s, and whole cells after a minute.
- **Recovery from that.** In three runs of `benchmarks/scale/overload.py`, the nodes of 150,000 sensors had a fraction of one core for 70 s.
  Waits were normal from the second window after it, the gateways' backlog was stored within 40 s, and every report was then in the results.
  Sensors whose gateways really were dead are [estimated afterwards](../../docs/results.md#why-a-result-is-unknown).
- **A backlog.** When 60 of 800 gateways returned with a day of reports, all were exact in 5 to 7 minutes, and live
  waits stayed under 0.5 s (`benchmarks/recovery/day.py`).

Each node accepts about 1,200 new TLS connections a second, even when it is offered ten times as many. At a million
sensors, newest reads took 26 ms at the median and 170 ms at p99 on the shared machine. On the virtual machines their p99
was 4.6 s.

This runs a synthetic city on this machine, with TLS and fsync, and checks every answer against the truth. For most of
the run 7.5% of the gateways, all adjacent, are dead. Another 2.5% deliver late, and 2% of readings are lost (`--loss`).
With `--flap`, a further share of the gateways, drawn anew each time, report a window late. With `--aged`, the models start with eight days of habits.
Most reads ask for newest values, and the rest for maps, histories and whole windows (`bulk`).

`--fault kill` and `pause` take down the publishing node, `zone` kills a third of the `--nodes`, and `stall` pauses them all
for 20 s. `reconnect` breaks every gateway's connections just before a close, and implies `--light`. A city has up to
250,000 gateways and ten million sensors, with 50 on each gateway unless you give `--sensors-per-gateway`.

`--cores` limits each node, which needs Linux. Nodes first learn from `--history` windows. `--light` sends the reports from a few
processes, in place of one for each gateway. Allow it a core for every 2,500 gateways.

| Figure | Meaning |
|---|---|
| `wait_p50_s`, `wait_p99_s`, `wait_max_s` | The wait |
| `recovered_s` | The time from the end of a stall, or from a reconnection, until waits stay under 3 s |
| `unheard_share` | Sensors that reported on time, but were first published as estimates |
| `coverage_min`, `scores`, `unknown_share` | As [`vicinal score`](../../docs/replay.md) gives them, at 95% |
| `unknown_by_reason` | Sensors' averages that were first published as unknown. `overloaded` means for want of time |
| `read_p99_s`, `reads` | The time from when a read was due until its answer came |
| `central_core_s_per_window`, `central` | The CPU, memory and traffic of all nodes |
| `isolated`, `fed.overdue` | Whether nodes had cores of their own, and how many reports the load sent late |
| `broken` | The promises that were broken. If there are any, the exit code is 1 |
