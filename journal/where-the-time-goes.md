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

## With datagrams and packs

**At d9b98222 it collapsed,** from the cold start on, and was stopped after five minutes. One node had read 3.2 million datagrams, shed 3.0 million as stale,
and stored 58,000 reports. Gateways that heard nothing sent seven datagrams a window. [The datagrams' journal](datagrams.md) has the cause and the cure.

**At 04f288dd it converged, and still failed.** One run; [its record](runs/national-with-datagrams.json).

| | c27dbd8c | 04f288dd | Target |
|---|---|---|---|
| Median wait | 9.7 s | 5.5 s, or 2.7 times the limit | |
| Worst wait | 41.6 s | 31.0 s | 8 s |
| Cells' windows later than 15 s | 124 of 1,080 | 37 of 1,350 | None |
| Live sensors first published unheard | 73% | 0.74% | 0.1% |
| A district's read: median, 99th percentile, failed | 3.1 s, 11.4 s, 15% | 0.11 s, 10.0 s, 1.7% | |

The observers' last reading came before the backlog had drained, so 54,658 results lacked readings that had been sent on time, and 108 lacked late ones. Every example but those 108 was of the window in which 18,750 dead gateways
returned, 30 s before the end. Two minutes later all seven examples that were looked up had been revised, and that window had 8 of two million sensors with no reading, against 3 in the next.
That is a spot check, and not the observers'.

| Seconds after the close, in the median window before any fault | Half of the cells | 90% | Last | Worst window | Last, with a zone lost |
|---|---|---|---|---|---|
| Reports gathered | 2.55 | 3.41 | 4.65 | 10.98 | 8.61 |
| Block built | 3.11 | 4.68 | 6.03 | 12.13 | 11.43 |
| Chosen by Paxos | 3.85 | 4.91 | 6.16 | 14.08 | 12.38 |
| Read whole | 4.33 | 5.63 | 7.02 | 14.49 | 15.96 |

| Share of the nodes' time, before any fault | Main | Front ends | Workers | Reads | Tunnel and others | Softirq | Stolen | Waiting for disk | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Until 90% were read | 28% | 0% | 11% | 10% | 15% | 4% | 8% | 0% | 24% |
| Whole windows | 21% | 0% | 8% | 9% | 12% | 3% | 7% | 0% | 39% |

With a zone lost, a third of the machines are idle by force, and the nodes in all were 33% idle. So the survivors were full.

**The last cells.** Before any fault they fell behind while building in five windows of ten, mostly in the cells with thousands of dead gateways, and while gathering in four.
With the zone lost it was gathering in four of six, always on one node, which was 10% idle. The worst windows of all were of one group of nodes, and lost 13 and 22 s between being built and being chosen.
The 31 s window closed as the zone was killed. Its vote was probably [a duel of ballots](failover.md#what-five-groups-added).

**What stood in the way.**

- The main process takes 4.2 core-seconds a window here, or 250 µs for each report that it takes, against 78 µs on loopback with no workers or readers. It has one thread, so gathering cannot be
  quicker than that. The difference has not been profiled on these machines: the profiler's output was lost with the run that collapsed.
- The read process takes 1.8 core-seconds a window for 33 reads a second and one observer, against a limit of 0.05.
- Packets still take 15% of the machines. Nodes send 265 MB a window between zones, or 18 MB each.
- A lost zone leaves no slack, so any backlog then makes windows late.

## One group, profiled

**The question.** Why does the main process take three times as long for a report on these machines as on loopback, and what does the wait consist of at
50,000 gateways? Six shared cores cannot carry that load. The smallest cluster that can has three 2-core nodes 20 ms apart, six machines of gateways and one observer.

`py-spy` sampled one node through one run, in which the median wait was 5.4 s, the worst 9.1 s, and 0.76% were unheard.

| Seconds a window, of the node's 7.5 | | Change |
|---|---|---|
| The event loop, and waiting for a core | 1.25 | |
| The stores' threads | 1.1 | |
| Making and decoding a status of every gateway, which reads consulted | 0.62 in the main process, 0.46 in the reader | Reads get a brief one |
| Sending, which here runs the tunnel's work too | 0.76 | `sendmmsg` |
| Noting who was heard | 0.62 | |
| Receiving | 0.29 | `recvmmsg` |

The rest of the reader's time was mostly TLS, for the observer's 24 MB. So no one thing makes the factor of three: system calls are dearer here, and two cores are shared by five processes and the tunnel.
A second run, at about d3de42da, had 0.033% unheard. But 30% of its time was stolen, its waits were 5.5 and 12.1 s, and 9% of reads failed. Machines differ too much for one run to time one change.

`many` itself needs 32 cores, which this machine could not spare. So one borrowed machine ran it with each window's phases logged, to show [what its wait consists of](failover.md).

## Five groups again

**The question** needs the full size: with [those changes](failover.md), do five groups meet the target, and is anything lost once the backlog has drained?
The first run failed, for [reasons](failover.md#what-five-groups-added) that only showed with five groups on uneven machines. So the same cluster had to say whether their cures work.
The second lost nothing, but was slow as a zone failed and as it returned. A third had to say what the last two changes, made for those moments, are worth.

**The third broke no promise, and missed only the worst wait.** Each column is one run on fresh machines. The third's lost 3% of their time to their hosts and 04f288dd's 8%, so some of the gain is luck.

| | 04f288dd | [First](runs/national-hedges-too-soon.json) | [Second](runs/national-second.json) | [Third](runs/national-third.json), 8c0429d9 | Target |
|---|---|---|---|---|---|
| Median wait | 5.5 s | 7.9 s | 4.4 s | 3.6 s, or 1.8 times the limit | |
| Worst wait | 31.0 s | 51.0 s | 21.4 s | **9.9 s** | 8 s |
| Cells' windows later than 15 s, of 1,350 | 37 | 268 | 13 | None | None |
| Live sensors first published unheard | 0.74% | 3.05% | 0.36% | 0.002% | 0.1% |
| Results that were `overloaded` | | 2,966,000 | 1,027,000 | 244,000 | |
| A district's read: median, 99th percentile, failed | 0.11 s, 10.0 s, 1.7% | 0.22 s, 10.8 s, 14% | 0.06 s, 1.0 s, none | 0.05 s, 0.8 s, none | |
| Results that lacked on-time readings at the end | Not drained | 1,001,450, not drained | None | None | None |
| Between zones, MB a window | 265 | 264 | | 223 | |

The second's record has only one node's CPU and bytes, as the others were not fetched. It also had 108 reads of a stale newest value. In the third, one window's last receipt took 37 s, while the zone was away. That is not traced.

| The third: seconds after the close, in the median window before any fault | Half of the cells | 90% | Last | Worst window | Last, in the storm | With a zone lost | As it returns |
|---|---|---|---|---|---|---|---|
| Reports gathered | 1.84 | 2.25 | 2.49 | 4.96 | 4.76 | 6.22 | 5.58 |
| Block built | 2.21 | 2.93 | 3.43 | 6.38 | 6.12 | 7.50 | 6.50 |
| Chosen by Paxos | 2.33 | 2.98 | 3.75 | 6.86 | 6.16 | 7.99 | 6.79 |
| Read whole | 2.53 | 3.10 | 3.93 | 7.09 | 6.40 | 8.24 | 7.28 |

| Share of the nodes' time, until 90% were read | Main | Front ends | Workers | Reads | Tunnel and others | Softirq | Stolen | Waiting for disk | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Before any fault | 27% | 0% | 11% | 7% | 15% | 3% | 3% | 0% | 33% |
| With a zone lost, when a third are idle by force | 18% | 0% | 14% | 6% | 13% | 3% | 3% | 0% | 42% |
| As it returns | 25% | 0% | 14% | 15% | 16% | 3% | 5% | 0% | 21% |

Over whole calm windows the main process took 2.8 core-seconds, or 170 µs a report where it had been 250. Reads took 1.2 where they had taken 1.8.

**The last cells.** Nine windows of 30 were over 8 s, all between the zone's death and three windows after its return. With the zone lost, the last cell fell behind while gathering in five windows of seven,
four times on one node, which was 13% idle. Before any fault it fell behind while building in six of ten.

**What stands in the way,** largest first.

1. One thread takes a node's reports, and a lost zone makes those 25,000. On the slowest machine that is 6 s. C for the usual datagram, or a second intake process, is the next step. [The packs' journal](packs.md#what-stands-in-the-way) has the costs.
2. A cell with thousands of dead gateways takes 1 to 2 s to build, and a lost zone leaves each node four or five cells.
3. Under faults there were 52 to 65 builds a window for 45 cells, so up to a third are repeats.
4. As the zone returned, reads' processes took twice their share. That is not profiled.
5. Nothing was done about the bytes between zones.

Nine nodes, and ten million sensors, were not tried. One change came after the third run, for [a replica that restarts across a close](failover.md#the-simulations-seeds).

## A fourth run

**The question.** Three things have changed since the third: nodes wait for a lost replica's last gateways, a live build gives up estimates that prove slow, and the read process wakes half as often.
Do five groups still keep every promise, and is the worst wait now under 8 s, with under 0.1% of live sensors estimated? One machine holds one group and has no zone to lose, so it takes the third run's cluster. There is to be one run.

**At 74209f76 it broke no promise, and missed the worst wait by more than the third did.** Nothing was lost after a drain of 60 s, of 184 million results checked.

| | Third, 8c0429d9 | [Fourth](runs/national-fourth.json), 74209f76 | Target |
|---|---|---|---|
| Median wait | 3.6 s | 3.8 s, or 1.9 times the limit | |
| 99th percentile | 8.9 s | 8.8 s | |
| Worst wait | 9.9 s | **12.3 s** | 8 s. Missed |
| Windows whose last cell took over 8 s, of 30 | 9 | 4 | None |
| Cells' windows later than 15 s, of 1,350 | None | None | None |
| Live sensors first published unheard | 0.002% | 0.009% | 0.1%. Met |
| Results that were `overloaded` | 244,000 | 107,000, in two cells of the outage | |
| A district's read: median, 99th percentile, failed | 0.05 s, 0.8 s, none | 0.08 s, 0.5 s, none | |
| Results that lacked on-time readings at the end | None | None | None |
| Core-seconds a calm window: main process, reads | 2.8, 1.2 | 3.6, 1.4 | |
| Nodes' time stolen, before any fault | 3% | 9% | |
| Between zones, MB a window | 223 | 227 | |

**The two runs cannot show what any of the changes gains.** These machines lost three times as much to their hosts. The gateways and observers were 20 ms from every zone, and the earlier runs did not record where theirs were.
The read process did not get cheaper here, and more live sensors were unheard. The main process took 220 µs a report against 170, and one run cannot divide that between the machines and the code.

The spans are `calm=0:10 storm=10:14 zone=14:21 returns=21:25`, so the window that closes as the zone is killed counts as the zone's.

| The fourth: seconds after the close, in the median window before any fault | Half of the cells | 90% | Last | Worst window | Last, in the storm | With a zone lost | As it returns |
|---|---|---|---|---|---|---|---|
| Reports gathered | 2.36 | 2.92 | 3.25 | 5.82 | 3.94 | 5.20 | 5.88 |
| Block built | 2.82 | 3.64 | 4.18 | 7.28 | 5.45 | 5.66 | 6.37 |
| Chosen by Paxos | 2.95 | 3.70 | 4.24 | 7.68 | 5.56 | 6.93 | 7.48 |
| Read whole | 3.24 | 3.96 | 4.47 | 7.97 | 5.80 | 7.26 | 7.90 |

| Share of the nodes' time, until 90% were read | Main | Front ends | Workers | Reads | Tunnel and others | Softirq | Stolen | Waiting for disk | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Before any fault | 28% | 0% | 11% | 8% | 14% | 3% | 9% | 0% | 26% |
| In the storm | 27% | 0% | 17% | 8% | 15% | 3% | 9% | 0% | 20% |
| With a zone lost, when a third are idle by force | 20% | 0% | 14% | 6% | 14% | 3% | 8% | 0% | 34% |
| As it returns | 27% | 0% | 18% | 13% | 15% | 4% | 9% | 0% | 14% |

**The slow cells.** 45 cells' windows took over 8 s. The five windows after the kill's took 5.5 to 7.3 s, where the third's took 7.7 to 9.8.

| Moment | Cells over 8 s | Worst | What the logs show |
|---|---|---|---|
| The window that closed as the zone was killed | 32 | 9.9 s, as in the third | Gathering ended at 5.0 to 7.4 s, and then every survivor built its cells at once. About 690 gateways were given up, which is enough to account for the unheard |
| The zone's last window away | 1 | 9.3 s | A cell with 4,979 dead gateways |
| The first window after its return | 10, of which 8 in one group | 12.3 s | That group's returned node was still catching up, and another had 23% of its time stolen. The remaining one built six cells, of which the worst was gathered at 4.9 s and built at 9.1. Its peer built it too, and it was chosen at 11.2 |
| The next | 2 | 9.7 s | Two cells of the outage, whose votes took 3.2 s |

**What stands in the way** of 8 s is those two moments.

1. At a kill, the median cell is gathered at 6.3 s, which leaves too little for four or five builds on two cores.
2. In the worst group the returned node published nothing in the first window. It had caught up 15 s after it opened its cells. Meanwhile the read processes of all five returned nodes took 25 to 35% of their machines, against 8% on the others. That is still not profiled.
3. Votes were slow after the return: 2.1 s for the worst cell, which had two proposers. Repeats were fewer, at 45 to 53 builds a window from the storm on.

One window's last receipt took 17 s, as the dead gateways returned. That is not traced.
`roles.py prepare --taken-port` failed with `StopIteration` at this size, as no port is spare. Light gateways bind none, so the site was used as it stood. It had been prepared at d5fcac45.
