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

## Loss

Each reading may begin a burst of one to five, drawn from a hash of the sensor and the second. So any machine can work
out what was lost, and the checker knows what should have arrived. History is written without loss, since its
imputation would make warming up twenty times dearer for the gateways' part.
