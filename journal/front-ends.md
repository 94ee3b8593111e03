# Front ends: gateways' connections in many processes

## The problem

One process held every gateway's connections, so its limit on open files, 20,000 here, was the node's. Three nodes could not
serve 50,000 gateways at all. Handshakes had one thread.

## The floor

A request over TLS costs 21 to 29 µs in a bare Python loop, a handshake 250 µs, and a report about 25 µs on three replicas.
So 50,000 gateways need 1.3 core-seconds a window, and 12.5 to connect once each: about 2 s on six cores.

## Options

| Option | Verdict |
|---|---|
| A process for each core, behind `SO_REUSEPORT` | A prototype cost 16% more CPU and 350 MB, even where it was not needed. Each process needs the credentials, and a second copy of the node can bind the port |
| One connection for each gateway | A prototype made the window of a kill 5.6 s, and not 3.9. Gateways now keep two, and close any third |
| **The main process accepts, and passes sockets to children that it starts as needed** | Chosen. Up to 2,000 connections nothing changes, and peers never depend on a child |

A front end knows 8 bytes of each token's hash, to refuse strangers, and the main process checks each request. It has one batch
under way at a time, so the main process sets the pace. It begins no handshake while its queue is over 1 s long, and refuses a
request after 6 s, before the gateway would hang up. A receipt says how long the node held the request, which the gateway's
clock check leaves out.

## Results

All are single runs of `benchmarks/scale/rows.py`, on three 2-core nodes of a quiet 32-core machine.

50,000 gateways of 8 sensors start cold, and then all lose their connections:

| Run | What happened |
|---|---|
| First | Collapsed, with 89% of sensors unheard. One source address has ports for only 28,000 connections to a node, and the load fell 49 s behind |
| An address for each load process, and room for 8,192 waiting handshakes, not 1,024 | Collapsed: waits reached 59 s. The load spent 71% of its time dialling. With `SO_REUSEADDR`, `bind` slows among many ports: 220 µs against 37 in a trial. The nodes were full too, much of it in the front ends |
| `IP_BIND_ADDRESS_NO_PORT` in the load. The 1 s and 6 s rules, in place of a refusal at 10 s. Front ends at a lower priority | No promise broken. Median wait 3.6 s, worst 9.0 s, 39 core-seconds a window. Two windows were slow, and 340,000 results were `overloaded` |

The last run changed the load and the nodes together, so it does not show what each gained. One run with a node killed, in
place of the storm, gave no result: it was stopped after 320 s, on a contended host. The storm had needed 281 s. Whether it had
collapsed is not known.

A million sensors, with the two versions side by side, for seven windows. "After" also has the [mapped lists](sensor-lists.md):

| | Core-seconds a window | Of which the main processes | Median wait | Worst | GB a node |
|---|---|---|---|---|---|
| Before | 19.9 | 7.1 | 1.89 s | 3.5 s | 3.8 |
| After | 19.9 | 5.8, and front ends 2.4 | 1.88 s | 3.6 s | 3.45 |

So front ends lift a limit, and save no CPU. With 12,000 gateways, on six busy cores that nodes and load shared, a storm was no
better with them: 9.7 s at worst and 7.9% unheard, against 8.9 s and 4.2%, for 14% more CPU.

## The cost of a report

The main process's profile is flat: checking and routing reports is 22% of it, storing peers' copies 8%, and receipts 7%.

| Change | By itself |
|---|---|
| Gateways' clocks in arrays | Sorting 33,000, as a node does every second: 14 ms to 1.4 |
| A worker decodes a report once to remap it and check its ranges | Not resolved: 3.9 and 6.4 ms a cell before, 4.1 after |

[The cost of a report](report-cost.md) and [reconnections](reconnections.md) have the later work.
