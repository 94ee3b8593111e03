# Late reports under overload

## The problem

Runs of 800,000 and 3,000,000 sensors ended with readings missing from their results: 990 rows in the first, which is
one gateway for ten windows. It looked like the loss of acknowledged reports.

## The cause

They had never been acknowledged. While live windows were short of time, a cell refused all backlog if more than three
windows had reports waiting. One gateway's backlog fills ten, and a cell under pressure revised a few windows each 10 to
30 s. So gateways got in one at a time, and each window was revised once for each of them. A report that missed its
window by 20 s counted as backlog too, which explains the readings that had been sent on time.

The rule had the costs backwards. A revision costs the same for one report as for a thousand.

In the simulation, 40 gateways each bring ten windows to a cell that is always overloaded. Three seeds:

| Rule | Gateways acknowledged after 45 s | After 180 s |
|---|---|---|
| Refuse while over three windows wait | 16 to 20 | 32 to 34 |
| **Take as many old reports in a window as live ones, and revise every 10 s** | 40, all published | 40 |

Windows that were missed in the last minute do not wait for that pause.

## Other ways to starve, found on the way

- A report that only the standbys held waited 60 s behind a busy leader. A standby now builds it once the leader has twice
  been found to lack it, 2 s apart.
- The first version of the new rule counted its pause from the last progress. A live window that the scan had taken for a
  gap was such progress, and acknowledged reports then waited 120 to 150 s. The test caught it on a second seed.
- Reports that came during a long build had already used up every replica's turn, so all three revised the window.

## Idle cost

| Main process of an idle node, CPU in the 7 s between two closes | One cell | Seven cells |
|---|---|---|
| Heartbeats and timers each second, one poll four times a second, two comparisons with each peer every 5 s | 50 ms | 133 ms |
| All on one 2 s tick; recent values pulled when a heartbeat shows them missing; one comparison every 10 s | 25 ms | 77 ms |

Each is one run on a busy machine. The profile is flat: the cost is in the number of wakings and messages. One heartbeat
for each node in place of each cell would save more at eighteen cells, but about half of a heartbeat's cost is working
out the cell's own state, and it was not built.

## A node with too little CPU

A million sensors need about 11 core-seconds a window with 100 reads a second. We moved all three nodes onto one core, 10
core-seconds, for seven windows. Acknowledgements slowed, so each gateway sent its report to all three nodes. Requests
then timed out, connections closed, and 60,000 dials a window took all the time. Hardly a report came in from the third window on.

| Change | Commits, median and worst of the collapsed windows | Kept? |
|---|---|---|
| Handshakes on a thread of lower priority | 8.5 to 12.8 s, and 19 s. The main thread still left the workers 5% of the core | No |
| **No gateway is served while a block is over 7 s late, nor for 2 s after it** | 8.1 to 9.7 s, and 14 s; 20 s in the first window | Yes |
| With that, the lowest rank of connections strictly first, so that some cells stay whole | No more reports came in | No |

The trace of those runs showed three more faults. A cell that had become complete still waited for the whole node to be
drained. Standbys took slow heartbeats for deaths, and built late windows again. And a window that was cut short with
under 30% missing was estimated, which held the starved worker for 10 s.

With all three fixed, one run: every block was committed within 13.8 s and most within 9 s, but districts were read
after up to 17.4 s, and whole cells' sensors after up to 60 s. The read process runs at a lower priority, and got too
little. So the deadline is **missed** for readers on such a node. 49% of the run's sensor-windows were first published unheard, and
93% of its estimates were unknown. Waits were normal from the third window after the cores came back. The run ended
while gateways were still sending that backlog. A cheap answer to a repeated report would delay the collapse, and was not built.

## Does it drain?

That run ended with a backlog, as did [three on fifteen machines](national.md), so none could show that nothing was lost.
`benchmarks/scale/overload.py` gives three nodes a core each, with 3,000 gateways of 50 sensors. For seven windows they all share one core with
some busy loops. Two minutes or more after that, every window is read again and checked against the truth. Each row is one run.

| Starved by | Worst wait | Most `overloaded` in a window: first, last | Backlog acknowledged, after the cores' return | The next two waits |
|---|---|---|---|---|
| Twelve loops. Hardly a report came in | Over 60 s | 150,000; 10,945 | 38 s | 6.3 s, 0.9 s |
| Three loops, and a node killed. Reports were acknowledged long before they could be read | 35 s | 31,616; 10,945 | 1 s | 0.9 s, 0.9 s |
| Twelve loops and a node killed, with `PATIENCE_S_A_GATEWAY` raised so that gateways backed off as 50,000 do | Over 60 s | 150,000; 10,945 | 34 s | 5.7 s, 1.4 s |

Of about ten million results in each run, none lacked a reading, counted one twice or went back a version. Only the deadline was broken,
while the nodes were starved. So at this size overload loses nothing and does not sustain itself. That is evidence for the large runs, and no proof.

The 10,945 are the sensors of the dead gateways. A revision adds readings and never asks the estimator, so they stay unknown.

### From outside

`verification.blackbox.overload` asks the same of a small site, with the outside checks. Three nodes run for only a share of each 0.2 s, for three
minutes. Six of the 60 gateways are real. The others forget each report once it is acknowledged, so no resend can mend a loss, and each has an
hour of backlog. Each row is one run, at b3ddfde4.

| Share of the time | Worst wait | Most `overloaded` of 3,000 sensors: first, last | Backlog acknowledged, after the load was lifted | Acknowledged reports lost |
|---|---|---|---|---|
| 2% | 141 s | 2,900; 250 | 3.5 s | 0 of 20,149 |
| 4%, with a node killed halfway and started on an empty disk | 71 s | 2,350; 250 | 5.0 s | 0 of 20,139 |

Every reading of the real gateways counted, none twice, and no version went back. The first window to close after the overload was read within a second. The 250 had
no gateway at the time, and 355826c1 has since had such windows estimated. The first run ended as `INCOMPLETE` only because the checker
still expected a backup. The large runs remain unproved.
