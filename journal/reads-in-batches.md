# Reads in batches, and a fair share of a saturated node

Figures are from `benchmarks/api/crowd.py`, against 0.4.0.dev2, with every answer worked out again from its block. None was
wrong. The 32-core machine had a load of 35 to 65, and one job's CPU time varied by up to half. µs are of the read process.

## The problems

- A batch of points cost 3.5 ms however small it was, in NumPy's calls. A million sensors split a crowd into 18 batches, and
  passed each point to another node by its own call.
- A saturated node refused at once. Readers that asked again at once then spent its time on refusals.
- Twelve slow subscribers held all 128 MiB for large answers, so no quick one got a window.

## Points

CPU for each spot of a 40,000-sensor cell with four channels, without HTTP. Each row adds to the one above.

| | Alone | Ten at once | 1,000 at once | A cell's first block |
|---|---|---|---|---|
| NumPy | 2,600-3,800 µs | 340-370 | 62-72 | 0.72-0.84 s |
| Weights and rows in C, with SciPy's tree | 292 | 67 | 32 | 0.25 |
| The tree in C too | 120 | 32 | 18 | 0.23 |

The C gives whole `SensorRows`, so likely ranges, derived kinds, limits and JSON stay in one place. A sketch that went straight to
JSON had to leave those out. It also solved eight spots side by side, which wastes most lanes when a cell gets one or two.
One system at a time, in doubles, needs no processor's special instructions.

Listed places use the same C for their weights, so a point equalled its place to the bit in 16,000 rows. Without the extension,
one row of those differed, by 0.2% of its bound, since a curve is rounded up in steps.

**A wrong guess:** that SciPy's tree would do. It took 4 µs a query in one cell, but 27% of the process at a million, where
nothing is in the cache. The C tree keeps points in their leaves' order, and takes 14% of a smaller whole.

The extension is a CPython module on the stable ABI, and not `ctypes`, so that every array's type and length is checked. It carries a digest of
its sources, since an editable install would otherwise run old C against new Python.

## The lane

A batch closes as a round of confirming begins, so each read is still confirmed after it arrived. This replaced the fast path's
future for each read. Three runs in turn, at 40,000 sensors, with 400 connections that ask again at once:

| | 0.4.0.dev2: µs | Answers a second | Now: µs | Answers a second |
|---|---|---|---|---|
| District | 49, 53, 61 | 9,800-13,600 | 48, 49, 54 | 8,900-13,100 |
| Sensor | 64, 85, 85 | 7,600-9,500 | 47, 48, 60 | 10,000-15,300 |
| Point | 413, 644, 671 | 1,400-2,000 | 77, 107, 107 | 7,300-11,900 |
| Point, a million, 800 connections | 3,500-3,800 | 260-290 | 133, 184, 204 | 7,500, 5,400, 3,900 |

For districts and sensors the load generator was the limit. The old figures include refusals: with 200 connections it had none, and
gave 2,950 points a second at 330 µs. At a million it refused 94%. One of the new runs there was beside a profiler.

**The aim of twice as many districts and sensors was missed.** Districts gained nothing. The kernel and TLS are half of what is left, and the
rest is spread thinly over touching each connection. A C loop for sockets and TLS is the only large step left.
**At a million the median, 5,400 a second, is short of 7,000.** There the C is 27%, and each cell's batch of about 20 still costs some 40 calls of NumPy.

On a site of over eight cells, a few points still go to the cell's first replica, but in one call for each cell. With four or more in a round, a node
that holds the cell works them out itself.

**The tick** went from 14 ms to 35, which is what a million already had. A look after 7 ms ends it early if four reads have come, or a few dozen readers in a
loop would be held to 28 reads a second each. At 167 reads a second, in one run each, with the main processes' whole CPU in brackets:

| | Before: µs | Median, p99 | Now: µs | Median, p99 |
|---|---|---|---|---|
| District | 316 (301) | 9, 19 ms | 274 (264) | 19, 39 ms |
| Sensor | 429 (327) | 9, 22 | 311 (251) | 20, 38 |
| Point | 1,962 (295) | 16, 26 | 460 (238) | 21, 39 |

In `vicinal bench --light`, at 40,000 sensors and 500 reads a second, all CPU went from 3.69 to 3.41 core-seconds a window, the median from 10 to 19 ms, and the p99 from 27 to 46.
That is one run each, of 90 s on three shared cores, and it includes the release's other changes. **The aim of 0.6 times was missed**, and the gain is within the noise, for twice the wait. So the tick was put back as it was. The other figures here were taken with the longer one.

**Not built:** `Cache-Control: max-stale`. In a sketch it saved little CPU, and `/v1/latest` already serves caches.

## Fairness

A connection has one request at a time, so waiting is free and bounded, and a refusal is not. Reads now wait in a fair queue, and each turn of the event loop starts only a few.
Readers alternate. So do connections that pause between requests and those that do not, which tells a person from a crowd behind one proxy.

1,500 connections that ignore `Retry-After`, beside a reader of 20 districts a second from the same address, at 5,000 sensors. One run each:

| The crowd asks for | Before: answers, refusals a second | The reader | Now | The reader |
|---|---|---|---|---|
| All districts | 5,716, 163 | p99 407 ms | 5,150, 0 | p99 105 ms |
| Sensors' history | 14, 6,431 | 94% refused | 422, 397 | p99 223 ms, none refused |

With only 24 connections, history gave 392 a second. Serving the newest first was rejected: it starves some of a crowd that first-come order would serve whole.
The first version refused any read that had waited 1.5 s, which one stall could cause. It now needs 100 behind it.

A tester, which is a model, found that clients which hang up in a loop got probes' connections shed, as connections without TLS were paced like
handshakes. At six times that pace, 144 were shed against 5,266, and `/healthz` took 0.8 s at worst against 5.3.

**Slow readers** are now disconnected when room is needed, the youngest first so that some finish. Only those that would take over 10 s count, or quick
readers of different windows would end each other. A dropped subscriber comes back for an old window, which costs a worker 0.3 s to render. So while room is short,
streams that are behind and have not shown themselves quick get one try in 2 s. Compressing what slow readers hold would only have moved the limit.

**Left:** a read whose reader hangs up keeps its place until its cell answers or fails. `/v1/point` is not among the reads of `vicinal chaos`.
