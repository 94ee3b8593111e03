# A city's extra CPU

At 800 gateways and 500 reads a second, [nodes used 3.78 core-seconds a window](failover.md#cheaper-datagrams) where ec1130d2 used 2.99. The target is no more.

The guesses were the new periodic work (disk probes, link meters and status), the estimator's search, and tiles. **All were wrong.**
Each run below is `benchmarks/scale/rows.py small --cores 1`, with two commits side by side on the same three cores of a busy machine.
So only the figures of one run can be compared, and waits are three times those of a quiet machine.

## The cause

The kernel's counts for each thread showed it. A read process woke 214 times a second, where it had woken 150 times.
The [35 ms tick](reads-in-batches.md#the-lane) had come with a look after 7 ms, for readers in a loop. The tick went back to 14 ms, but the look stayed, so each tick woke the process twice.
It also listened for such readers twice as often. e5bfbce3 puts the poller back as it was at ec1130d2.

| Run | Commit | All, core-s a window | Read processes | Main processes | Workers | Median wait, s |
|---|---|---|---|---|---|---|
| 1, with profilers | ec1130d2 | 3.99 | 2.05 | 1.32 | 0.57 | 1.62 |
| | 2aa65bc0 | 4.68 | 2.58 | 1.52 | 0.53 | 1.63 |
| 2, with `strace` and `perf` on the second only | ec1130d2 | 3.98 | 2.08 | 1.34 | 0.52 | 1.16 |
| | e5bfbce3 | 4.41 | 2.27 | 1.52 | 0.58 | 1.10 |
| 4, with no reads and 6 windows of history | ec1130d2 | 1.28 | 0.08 | 0.79 | 0.41 | 1.08 |
| | e5bfbce3 | 1.35 | 0.08 | 0.90 | 0.38 | 1.10 |
| 5, with 12 windows of history | ec1130d2 | 4.65 | 2.36 | 1.54 | 0.71 | 1.34 |
| | e5bfbce3 | 4.88 | 2.52 | 1.76 | 0.55 | 1.44 |
| 6, the same: **the change by itself** | 2aa65bc0 | 4.79 | 2.62 | 1.60 | 0.52 | 1.28 |
| | e5bfbce3 | 4.27 | 2.22 | 1.51 | 0.48 | 1.43 |

So the change saves 11%, in one run. **The target is still missed by 5 to 11% on these cores.**

**Run 3 failed.** It had all three commits on those cores, which was too much: gateways began over a minute late, and the cores were never idle.
ec1130d2's worst wait was 11.6 s. The others' were 22.4 and 19.7 s, so both broke the promise of 15 s. That was not traced.

## What is left

| Where | Extra, core-s a window | What the profile shows |
|---|---|---|
| Main processes | 0.1 to 0.2 | In two windows, most of it fell 1 to 5 s after a close, when gateways make their other calls. A small site's gateways keep both datagram contexts and TLS connections |
| Read processes | 0.15 to 0.2 | The lane has a task for each batch, and a batch here has two or three reads. Besides the sockets' writes and the event loop, no function has over 3% |
| Workers | None | Builds had 1,121 samples against 1,078, and the search a tenth of those. No line has over 4% |

A longer tick, or a longer wait before reports are checked, would save more than that, but only by making readers or windows wait. Neither was tried again.
Nothing here shortens the median wait, which is that of an outage's estimates.
