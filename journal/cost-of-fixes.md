# What the fixes since 0.2.0 cost in speed

Each figure is the median and range of three runs, alternating with f1a5c4b (0.2.0), on an idle 32-core AMD EPYC. The
later commits also have the work on speed that began 0.3.0, so the nodes' rows give the net effect, and not that of the
fixes alone.

## The site

`vicinal bench --gateways 800 --minutes 1.5 --fault kill`, with a process for each gateway. No run broke a promise.

| | 0.2.0 | 47210a3 (0.3.0, and one fix) |
|---|---|---|
| Median wait | 0.58 s (0.56–0.59) | 0.48 s (0.47–0.53) |
| Worst wait | 2.34 s (2.28–2.38) | 0.69 s (0.69–0.73) |
| Nodes' core-seconds a window | 5.1 (4.9–5.5) | 3.5 (3.4–3.7) |
| Reads' p99 | 37 ms (29–37) | 43 ms (42–48) |

The same at 1304421, which is 0.3.3 but for one fix to sums that was then undone. No run broke a promise, and the waits were
not recorded.

| | 0.2.0 | 1304421 |
|---|---|---|
| Nodes' core-seconds a window | 5.3 (4.5–5.9) | 3.6 (3.6–3.9) |
| Reads' p99 | 36 ms (29–45) | 37 ms (36–57) |
| A gateway's share of a core | 0.088% (0.081–0.095) | 0.112% (0.112–0.118) |

With `--fault stall` in place of the kill, which pauses all nodes for 20 s. No run broke a promise.

| | 0.2.0 | d42d373 (part of 0.3.2) |
|---|---|---|
| Median wait | 0.52 s (0.49–0.57) | 0.52 s (0.52–0.56) |
| Time to recover | 6.8 s (6.3–7.5) | 6.4 s (6.3–6.5) |
| Nodes' core-seconds a window | 4.8 (4.5–4.9) | 3.5 (3.3–3.6) |
| Live sensors first published as estimates | At most 0.015% | 0, 0.05% and 4.3% |

The run with 4.3% showed a bug: a window that was being gathered when the stall began was cut short on waking.

## A gateway of 50 sensors

`python -m benchmarks.gateway.hearing`, in milliseconds of CPU a window, with 2% of readings lost.

| | 0.2.0 | 2d897e5 |
|---|---|---|
| Hearing a datagram a second | 0.48 (0.45–0.78) | 0.65 (0.56–0.66) |
| Hearing a datagram a reading | 4.5 (4.5–4.8) | 7.4 (7.0–10.5) |
| Closing the window, with a datagram a second | 1.2 (1.1–1.9) | 2.0 (1.8–2.1) |

So a gateway spends about 1.6 times as much. Its writes to flash are in [the manual](../docs/connect.md#what-is-confirmed).
The alerts' cost was not compared: `benchmarks.alerts.cost` has other options in 0.2.0.

## Since 0.4.0.dev1

`vicinal bench --minutes 0.7` and `benchmarks.gateway.hearing`, at 4dece0a and 8e8afe82, three alternating runs each on a machine that ran nothing
else. Later fixes are not in these figures. [What bounds cost](bounds-where-little-is-known.md) is measured apart.

| Median | 4dece0a | 8e8afe82 |
|---|---|---|
| Usual wait at 800 gateways | 0.77 s (0.76 to 0.78) | 0.82 s (0.74 to 0.90) |
| Worst wait at 800 gateways | 0.90 s | 0.93 s |
| Usual wait at 60 gateways | 0.47 s | 0.47 s |
| A gateway hears a datagram a second, with 2% lost | 858 µs | 1,035 µs |
| It closes that window | 1,968 µs | 2,412 µs |

The same at 800 gateways, with a49c7609. No run broke a promise.

| Median and range | 4dece0a | a49c7609 |
|---|---|---|
| Usual wait for sensors | 0.71 s (0.64 to 0.74) | 0.81 s (0.75 to 0.86) |
| Worst wait | 0.76 s (0.68 to 0.85) | 0.88 s (0.86 to 1.09) |
| Nodes' core-seconds a window | 3.06 (2.84 to 3.10) | 3.15 (2.95 to 3.26) |
| Nodes' memory, which forked children now share | 1,260 MB | 1,015 MB |
| A report | 425 bytes | 477 bytes |

At 60 gateways with a241b6b3, and at 800 with 5995e130. No run broke a promise. At 800 the host was busy in five of the six runs, so the ranges overlap.

| Median and range | 4dece0a | With the fixes |
|---|---|---|
| Usual wait at 60 gateways | 0.48 s | 0.48 s |
| An outage's first window there | 0.48 s | 0.82 s (0.82 to 0.83) |
| Nodes' core-seconds a window there | 2.42 (2.42 to 2.52) | 2.49 (2.34 to 2.56) |
| Usual wait at 800 gateways | 0.89 s (0.66 to 0.93) | 1.33 s (0.84 to 1.55) |
| Worst wait there | 1.01 s (0.89 to 1.16) | 1.57 s (1.15 to 1.58) |
| Nodes' core-seconds a window there | 3.64 (3.06 to 4.37) | 3.78 (3.53 to 4.59) |

A gateway and `vicinal import`, likewise, with e8c6779f. The file has 500 sensors and a column of units.

| Median and range | 4dece0a | e8c6779f |
|---|---|---|
| Hearing a window, with a datagram a second | 0.73 ms (0.72 to 0.74) | 0.87 ms (0.82 to 1.19) |
| With a datagram a reading | 16.7 ms (16.2 to 17.7) | 19.6 ms (19.4 to 19.6) |
| Closing it | 0.50 ms (0.49 to 0.51) | 0.58 ms (0.54 to 0.76) |
| Importing 1,000 rows | 0.71 s (0.67 to 0.78) | 0.86 s (0.63 to 1.05) |
| Importing 5 million | 7.1 s (7.0 to 7.7) | 6.5 s (6.3 to 7.5) |

### Warnings and alerts

`benchmarks.alerts.levels --seeds 7100-7105`, which were fresh, as missed / false minutes. Neither commit gave a false all-clear.
The benchmark has no broken or slow sensors and only large outages, so it shows neither what the fixes gain nor what a small district pays for one dead sensor.

| Case | Minutes over | Live sensors only | 4dece0a | 75570783 |
|---|---|---|---|---|
| Heat | 366 | 3 / 15 | 0 / 8 | 0 / 7 |
| Smoke from outside | 309 | 72 / 3 | 29 / 10 | 29 / 10 |
| Fires inside | 67 | 35 / 0 | 31 / 0 | 31 / 0 |

Again on the fresh seeds 7400-7405, with no false all-clear. The fixes cost no missed minute there, and four false ones.

| Case | Minutes over | Live sensors only | 4dece0a | 3429bdae and 5995e130 |
|---|---|---|---|---|
| Heat | 330 | 4 / 4 | 3 / 6 | 3 / 9 |
| Smoke from outside | 324 | 60 / 5 | 16 / 17 | 16 / 18 |
| Fires inside | 56 | 46 / 0 | 34 / 1 | 34 / 1 |
