# How long to wait for a report

A window is published when every gateway that reported the last one has reported this one. So the grace is paid
only in the first window of a silence, which is exactly the window that sets the p99. Too short, and data that
is on its way gets estimated.

| Rule | What happened |
|---|---|
| 2 s until three windows were seen, then a quantile of each window's slowest report | The benchmark's outage begins in its first windows. Those waited 2.15 to 2.28 s in all six runs on a quiet machine, against 0.19 to 0.40 s for the rest |
| Learn from the first window, with a margin that shrinks as windows add up | Mends that. But the history check had shown waits of 3.0 to 4.6 s with no fault in force: a few held gateways in a quarter of the windows kept the quantile up for five minutes |
| **Also limit it to six times the missing gateways' usual delay** | An incident no longer matters unless it changes a gateway's median of five |

Two ideas were dropped on paper. Stopping once 99% are in does nothing for an outage of 7.5%. Judging the links
by this window's other reports would always give up on a minority that has slow links.

**A wrong guess:** that a slow failover explained the 4.6 s under a killed node. Failover added 0.3 to 0.4 s.

## Why a kill still costs over 2 s on a busy machine

Two runs of `vicinal chaos --gateways 800 --fault kill --fault pause`, with timers added, on a RAM disk at a load
average of 20 and more. Both passed. Seed 301 had 33 faults and waited up to 5.5 s; seed 302 had 21 and 4.1 s. With no
fault the worst waits were 2.3 and 2.5 s.

It is the grace again, fed by the machine. In that city some gateway newly falls silent in nearly every window, so
nearly every window waits it out. In seed 301 the median window was proposed after 1.23 s and built in 0.33 s. A
report's usual delay was 0.22 s, on loopback, so all of it was waiting for cores, and the rule multiplies it by six. A
quiet peer adds 0.35 s, which passes 2 s. With a fault every second window, failovers also reach a gateway's median of
five: the worst window waited the full 5 s for five gateways.

Seed 302's arrivals at two nodes were replayed through other rules, beside two made-up kinds of link, of 48,000 reports
each.

| A gateway's allowance | Latest due time, on each node | Given up on: lossy links | Jittery links |
|---|---|---|---|
| **Six times its median of five** | 4.11, 2.53 s | 0.08% | 0.16% |
| The same, without windows in which a peer was quiet | 3.67, 2.42 s | The same | The same |
| Six times its second quickest | 2.38, 2.43 s | 0.13% | 0.29% |
| Six times its quickest | 1.79, 2.07 s | 0.16% | 0.48% |
| Four times its median | 4.11, 1.80 s | 0.16% | 0.30% |

None meets 2 s once the build is added, and those that come close estimate more than 0.1% of a lossy city needlessly.
Sharp results rank above the wait, so the rule stays.

## Stepping in

A standby used to propose 0.9 s after the window was due, whatever the first replica was doing. In a run of
200,000 sensors on a starved machine, reports could not get in, so windows were heavy to estimate, so all three
replicas built each one: every worker used about 1.7 core-s a window, and intake starved further. That run broke
the deadline in every window. Now a heartbeat says which window a replica is building, standbys allow it 3 s
more, and workers run at a lower priority than intake.

## Why every fault cost 5 s on separate machines

All those waits were the grace's limit. In that city 40 gateways keep falling silent, and in half the windows one comes
back 1 to 4 s after the close. That is 0.09% of reports, but it was each window's *slowest* report that the grace learned
from, so it sat at six times the usual delay. A quiet peer then doubled it. At a million sensors the same limit was
reached another way: the delay is time in the node's own sockets, the windows of the start were slow, and the margin was
in proportion. Blocks that were built at 2.9 s were committed at 5.2 s.

- Each window now gives its slowest 0.3% of reports, and the grace starts from the median of those.
- Its margin is at most 0.45 s. The drain already covers the node's own queue.
- A gateway that is usually slow is waited for by its own habit, so the quantile need not cover it.
- A quiet peer adds 0.35 s, and only if a missing gateway came through it.
- A cell that loses over 30% of its gateways is drafted during the grace like any other. It had been left to wait, though
  its build is the slowest.

Timing reports by when they reached the socket would remove the node's queue altogether. It needs a system call for each
report on the busiest thread, and a new field between nodes, and was not built.

## Preparing before the close

The first replica runs Paxos's prepare phase 0.2 s before the close, when disks and loops are idle. That takes two of the
five syncs and one round trip out of the wait. A hedging standby does not, as its promise would turn away a leader that
is about to finish. One trap: a node that boots asks gateways to resend from the newest window on its disks, and a
promise no longer shows that the window's reports are there. It now goes by the newest value.
