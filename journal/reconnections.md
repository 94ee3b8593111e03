# 50,000 gateways that all reconnect

## The problem

With [front ends](front-ends.md), a storm of reconnections at 50,000 gateways left 340,000 results `overloaded`, and usual waits
were 3.4 to 5 s. A run with a node killed had given no result. On six slow cores that nodes and load shared, a cold start never
recovered: `bare.py many` had waits of 9 s and up to 375,000 `overloaded` results in every window.

## The floor

In a microbenchmark a handshake costs a front end 0.6 ms, most of it in OpenSSL, and the main process 0.06 ms. With its report, a
gateway needs about 0.75 ms. So the 46,000 live ones need 5.8 s of six cores, and the window was cut short at 6 s.

## What fed the overload

| Cause | Change | By itself |
|---|---|---|
| Gateways offered P-256 | They offer X25519, and P-256 after a TLS error, for nodes in FIPS mode | A handshake in memory, on OpenSSL 3.0: node 640 and 560 µs to 340 and 310; gateway 1,310 and 1,150 to 790 and 750 |
| Waits were over the 3 s after which gateways hedge, so a third of all reports came twice | [Cheaper intake](report-cost.md) | Below |
| A gateway whose connection was busy opened another to the same node | It waits for as long as the node's `patience_s` | Not timed alone |
| A hedge that connected after the receipt sent the report again | It sends an empty batch, which makes the connection a standby | Not timed alone |
| After 3 s in one node's queue of handshakes, a gateway joined a second's, and then a third's | Once TCP has connected, it dials no other node for a multiple of `patience_s` | Not timed alone |
| The kernel's queue held 512 and the node's 8,192, of 15,000 callers. The rest came back with TCP's backoff, the last after 13 s | 4,096 and 16,384 | Not timed alone |
| A pause for a late block did not stop handshakes from going to the front ends | It does | Found by reading |
| Standby connections were opened 1.5 s after a close, amid a large site's builds | After up to 3 s, by `patience_s` | Not timed alone |

## Waiting, or cutting short

A window that is cut short is published mostly unknown and then revised, which is more work just when there is no time. Under
lasting overload, though, waiting only spends the 15 s. So a replica now extrapolates: if a share *s* of the expected reports has come,
it waits until *s* × 10.5 s, and may then estimate until 12 s. If an earlier window was late too, the figures are 8.5 and 9 s, as the
overload may last. At under 57% by 6 s, nothing has changed.

## On fifteen machines, connecting fed itself again

On one machine a dial that comes to nothing is nearly free. On virtual machines whose network took half of each node's two cores, in proportion
to packets, it was not. Ten million sensors never recovered from their cold start. With 250,000 gateways, one node had 480,000 connections and
31,000 handshakes in 190 s, before any fault. There were three loops:

| Loop | Change |
|---|---|
| A gateway that has had no receipt knew no `patience_s`, so it dialled all three nodes, and again as soon as each timed out | Its file has the figure. It dials one node at a time, and after each dial that is shed it pauses for longer, up to 20 to 60 s |
| All opened their standbys within 5 s. That crowded the nodes, whose next receipts made all cancel, until the pause ended | Each draws a time within 40 s. A dial that a node has accepted is never cancelled |
| Waits over 3 s had every gateway hedge, or dial in order to | While nodes say that they are crowded, it hedges after up to 7 s |

The figures are for 50,000 gateways on a node's cells. All scale with that number, so a small site fails over as before. The price is paid on a
large one: just after a crowd, a node that is cut off is left later, and a gateway may have no standby yet.

The three were not timed apart. In `storm`, 228,000 dials now make the 200,000 or so connections that are needed. Three starved 1-core nodes with
20,000 real gateways, which had never settled, now did so within the lead-in. That run's load fell 12 s behind after a kill, 239,000 results were
`overloaded`, and 18 results lacked their readings at the last look. The one that was named is of a late gateway whose log shows its backlog still
waiting for the restarted node. The spools were not kept, so that is not proved. A second run, in which the load kept up, had a worst wait of 4.1 s
and neither fault. In it, 0.12% of live sensors were first estimated.

## What failed

| Try | Result |
|---|---|
| Room for 16,384 waiting handshakes, and nothing else | With callers that had yet to send a hello, the main process reached its limit on files, and closed good connections to queue more. It now stops accepting |
| Handshakes on a front end's event loop, with no thread | 593 µs against 609: within the noise |
| Huge pages for a front end's heap | 39 µs a request against 40, and 629 µs a handshake against 609 |
| Real light gateways on three cores, for a smaller copy of the trial | The load collapsed first. A gateway's side of a handshake costs twice the node's |
| Stand-ins on the nodes' own cores (`bare.py`) | Good for profiles. Whether a run recovered followed the host's other work as much as the code: with intake made cheaper, one run with a node killed had no `overloaded` result, and two storms on a busier host never settled |

## Results

Single runs of `benchmarks/scale/rows.py`, with real uplinks, on a quiet 32-core machine. No promise was broken in any.

| Trial | Code | Median wait | Worst | `overloaded` | Core-seconds a window |
|---|---|---|---|---|---|
| Storm | Before | 3.6 s | 9.0 s | 340,000 | 39 |
| Storm | X25519, cheaper intake, the first two rules for gateways, a kernel queue of 4,096, and waiting until 8.5 s | 2.9 s | 9.3 s | 170,000 | 29 |
| A node killed | The same | 2.6 s | 4.9 s | None | 25 |
| Storm | All but the backing off | 2.1 s | 9.8 s | None | 30 |
| Storm | All | 2.7 s | 8.8 s | 241,000 | 35 |
| A node killed | All | 2.5 s | 5.3 s | None | 27 |

In the storm that passed, the last report was stored at 8.9 s, or 1.1 ms of CPU for each gateway. In the last storm the host was busier: its
cores waited eight times as long, and ordinary windows were a quarter slower. That alone would pass 10.5 s, but one run of each cannot
rule out the backing off as a cause. So a storm now ends by itself, and is free of `overloaded` results only with little to spare.
