# Where the time goes

**The question.** In the national trial (250,000 gateways, fifteen 2-core nodes in three zones), what do machines do between a window's
close and its being read? One machine cannot say: it holds a fifth of the load, and loopback costs almost nothing for each packet.
The smallest cluster that answers it has the fifteen nodes, 32 machines of eight cores for the gateways (16 were too few in [the first runs](national.md)), and five observers.

`benchmarks/scale/phases.py` makes the tables. Every run has an MTU of 1,500, 20 ms between zones, a cold start, 500 reads a second and 7.5% of
gateways dead. All connections break in the eleventh of 30 windows, and a zone's five nodes are killed for windows 16 to 21.
The machines' network is a tunnel that runs on their own cores. So it is slower than a real one, and machines differ by up to a factor of two.

## The limit

For one node and one window: 16,700 reports, and 133,000 sensors in the three cells that it publishes.

| | Count | Core-seconds |
|---|---|---|
| Intake, at the floor of the C prototype | 16,700 × 27 µs | 0.45 |
| Building, at the estimated floor of one fused pass and a codec for each job | 3 cells × 15 ms | 0.05 |
| Reads, and the observer's 24 MB through TLS | | 0.05 |
| Packets, on these machines: a report and its receipt, 8 MB to and from peers, and the observer's answer | 62,000 × 47 µs | 2.9 |

The 47 µs is measured: one node's tunnel and softirq time over its 140,000 packets a window. On two cores, with two round trips between zones,
**the limit is about 0.3 s with a network card, and 2 s on these machines,** whose hosts also take 13% of the time.

## Before datagrams and packs

At c27dbd8c, one run. **It failed:** the median wait was 9.7 s and the worst 41.6 s, and 73% of live sensors were first published unheard.
That is five times the limit, for a quarter of the work. The backlog was still in the gateways' spools at the end, so the run cannot show that nothing was lost.
One of five observers hung, as `asyncio.wait_for` swallowed a cancellation, so `read` is of 36 of the 45 cells.

| Seconds after the close, in the median window before any fault | Half of the cells | 90% | Last | Worst window | Last, with a zone lost |
|---|---|---|---|---|---|
| Reports gathered, or given up | 6.37 | 7.97 | 8.41 | 12.95 | 6.76 |
| Block built | 8.08 | 9.15 | 11.08 | 13.49 | 10.05 |
| Chosen by Paxos | 8.37 | 9.39 | 11.85 | 14.82 | 10.78 |
| Read whole | 8.90 | 14.38 | 15.72 | 18.40 | 17.66 |

A district's read took 3.1 s at the median and 11.4 s at the 99th percentile, and 15% failed.

| Share of the cores' time, until 90% were read | Main | Front ends | Workers | Reads | Tunnel and others | Softirq | Stolen | Waiting for disk | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Nodes | 20% | 10% | 10% | 7% | 27% | 6% | 13% | 0% | 7% |
| Gateways' machines | | | | | 41% | 2% | 6% | 0% | 51% |

Nodes' disks were busy 6% of the time. So the nodes were busy and not waiting: a third of their time went on packets, and 30% on intake.
The site never caught up from its cold start, and the storm changed little.

**The last cells** lost their 6 s after they were chosen, in eight windows of ten. Their publishers were 1% idle, with 17% stolen, and were mostly of the
last two groups of nodes, which held almost no dead gateways. So the tail is a large answer waiting for CPU on a full machine, and is not more estimating.

**What follows.** Give each node less to do, and count packets as well as CPU: datagrams halve a report's packets and remove the handshakes, and packs
cut the main process. Each node also sent its peers 22 MB a window, where its reports come to 5.

## One city

At 800 gateways on one busy machine, one run of six windows: reports were in after 0.05 s, and Paxos and the read took 0.04 s. Building took 0.05 s with no
gateway dead, 0.52 s in an outage's first window, and 0.23 to 0.33 s after it. There the wait is the estimator's.
