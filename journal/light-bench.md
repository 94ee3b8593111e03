# A bench that times the nodes

With 800 gateway processes on two cores, the bench's median wait was 0.61 s. The same nodes, driven by a few
processes, waited 0.21 to 0.24 s. So the bench mostly timed its own load. It also lost no radio readings, and 2% loss
raised the median to 0.48 to 0.51 s. It was wrong in both directions, and could not reach a million sensors.

| Option | For | Against |
|---|---|---|
| Many whole gateways in a process | It existed | Each closes its window at the close. With loss that takes 0.6 to 0.8 ms a gateway, against 0.03 ms without, so 1,000 gateways send for 0.7 s |
| A client that posts prepared reports | Cheapest | It has no hedging, retries, backlog or reconnection, which are what make ingest collapse |
| Reports with a cheap, made-up imputation | A tenth of the load's CPU, by the costs above | Their covariances would not be a gateway's, and the nodes check and use them |
| **The real gateway, on a virtual clock** | Real reports, spool, uplink and TLS. A close costs only the send | A core for each 600 gateways |

A light gateway hears a whole window early in that window, and is stepped to the close on a virtual clock. The time
at which it makes its report is noted, and the report is sent then. So its own wait for stragglers is kept, whatever
rule a release has for it. With 100 gateways to a process, the last send left at most 8 ms late.

What it leaves out: the spool's fsync, up to 0.1 s on a slow card, and readings that reach a gateway late.

## What went wrong

- We expected 1.3 ms a gateway and window. It is 0.9 to 3.3 ms here and 6 ms in the first window, since young
  gateways refit their models often. Imputation is half of it, and the synthetic readings an eighth.
- The first version yielded to the event loop after each gateway. On 8 cores with 8,000 gateways, whose nodes had
  stopped answering, every turn of the loop was full of retries, and 60,403 of 99,800 reports were made too late. It now
  makes 50 reports in a turn, and `fed.overdue` shows a run whose load fell behind.

## Recording ahead

At a core for 600 gateways, a million sensors needed 33 cores of load, so every run of that size took rented machines
and a quarter of an hour. Nobody could try a change on it.

A story's readings depend only on its seed and on the time since its start. So its reports can be made before the
start is chosen, and only their window and site need changing when they are sent.

| Option | Result |
|---|---|
| Impute for all gateways in one array | Argued. It is a second imputer, whose reports would drift from the real one's |
| Send one window's reports again and again | Argued. Exact values could not be checked, and the model would learn a still city |
| **Record the real gateway's reports and their delays in files, and play them through the real spool and uplink** | Recording takes 2 core-ms a gateway and window, on every core, and is kept for the next run. Playing takes 1.1 ms |
| And leave out the chores that no node can notice (status file, notices, looking for the hold's file) | 0.7 to 0.85 ms. Eight cores carry 20,000 gateways with the last send 0.5 to 0.7 s late, on a machine that was busy otherwise |

What is left is flat: the event loop and TLS, in memory that is cold each time. The load's peak, not its mean, now sets the
limit. With 2,500 gateways to a core, its sends are spread over half a second, where the field's would come at once. The
nodes take longer than that to read them, so their queues are never empty. A run with more cores for the load is fairer.

Three things made the load lie, and were mended:

- **Order.** Gateways sent in the order of their ids, so a cell's reports could be complete early. They are now shuffled.
- **Receipts starved sends.** With a fixed 20 sends to a turn of the loop, the last left 2 s late when a node was killed.
  The turns now double in size.
- **The observer's retries.** It asked every 50 ms for every missing window. After a power cut that took a whole core, and met
  the returning nodes with a storm. It now waits a twentieth of the time that the read has been failing.

The observer also stopped reading again at the first window that had never come, so later windows were judged by their first
versions. That may explain an old run of three million which seemed to have lost readings.

With every node down, gateways are refused 250,000 times a window, and that still saturates eight cores.

Scoring parsed the crowd's JSON once for every cell, which was 40% of its time. It now parses each distinct row once.
A cell's window then costs 0.3 core-s, a third of it to work out the truth.

## Loss

Each reading may begin a burst of one to five, drawn from a hash of the sensor and the second. So any machine can work
out what was lost, and the checker knows what should have arrived. History is written without loss, since its
imputation would make warming up twenty times dearer for the gateways' part.
