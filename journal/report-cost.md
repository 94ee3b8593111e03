# The cost of a report, from the socket to the block

## Had new features cost CPU?

A million sensors took 19.9 core-seconds a window, where 0.3.3 had been measured at 16. So both ran `vicinal bench` side by side, on three
cores each, with 3,300 gateways in three cells. One run, in core-seconds a window. The parts are of its last eight windows:

| | All | Main and front ends | Workers | Reads |
|---|---|---|---|---|
| 0.3.3 | 3.7 | 1.3 | 1.8 | 0.84 |
| `9208892d` | 4.6 | 1.9 | 2.1 | 0.87 |

So they had: most of it in intake, where a front end woke for every request, and the rest in workers. At 40,000 sensors, which need no
front end, the two could not be told apart: 3.3 and 3.2, one after the other on busy cores.

## Intake

`benchmarks/scale/intake.py`: CPU ms a window in the main process, for 6,000 requests and 12,000 copies from peers. Each is the median of five
windows in one run on a busy machine, so about 10% is noise. Each row adds to the last.

| Change | Requests | Copies | At the close |
|---|---|---|---|
| Before | 258 | 104 | 35 |
| Batches that are answered together share one receipt. `held_s` is rounded down to 1/32 s for that | 214 | 114 | 36 |
| Checks of windows, configurations and quotas are made once for all, or only for a gateway that has come near a limit | 191 | 103 | 37 |
| Copies are grouped in bulk, their gateways' names interned, and slow links worked out only by the replica that asks | 201 | 115 | 23 |

The last row gained nothing on copies: interning costs what the later sets save. A receipt used to walk the chain of configurations, and after
a move or an edit of the settings it could read the gateway's roster for every report. The benchmark has neither.

**A front end now sleeps for up to 8 ms between looks at its sockets:** 68 µs a request became 40, with 6,000 connections that posted 100 µs
apart. That was the largest gain, and no profile of Python showed it, since the time was in waking.

What is left is 32 µs for a request and 9 for a copy, against a floor of about 5. No step is over 3 µs.

**Not built: one array for each batch, with gateways as numbers.** Decoding, hashing and checking a report come to about 8 µs of the 32, and
its arrays were already checked end to end. It would have needed a second form of `Share` and of the stored reports, beside those of level 1.

## Workers

`benchmarks/worker.py`, on a cell of 5,747 gateways of 8 sensors and one of 1,205 gateways of 50. Median CPU ms of a build with no late gateway,
with the four versions side by side, once. The blocks' digests are the same in every version, for these cells and for one in the outage.

| Change | 8 sensors | 50 sensors |
|---|---|---|
| Before | 157 | 85 |
| A `ReportList` decodes each report once, for remapping, ranges and merging | 126 | 89 |
| A few sensors' nearest live ones come from the standing tree. A tie falls back to a new tree, so answers stay the same | 112 | 88 |
| Fewer passes: counting the rarer of true and false, and skipping steps that no district took | 101 | 67 |

A build of the outage's cell stays at 1 s, nearly all of it the estimator's, where no line is over 2%. In a live million, estimating is
now a quarter of the workers' time, learning 30% and absorbing a fifth. The bench's models are young, and so refit more often than a
settled site's.

## Weighed again, and not built

- **A third replica with no model** would save about 0.75 of 17 core-seconds and 0.55 GB a node at a million, by the profile. That is most of
  what the target for memory lacks. But with one node down, a crash of one worker would then leave no model, and `status`, `whatif`, recuts
  and checkpoints all use the local one.
- **Blocks that are written once.** All voting and committing is 28 ms of the main process's 370 above.
- **Cheaper reads at 40,000 sensors.** Their cost is the 2,100 rounds of confirming in a window, at three wake-ups each, and no line of code is
  over 7% of it. Side by side, gathering reads for 45 ms in place of 17 took the whole from 2.9 core-seconds to 1.9, which still misses 1.7. It
  took a district's median from 9 ms to 24, and its p99 from 20 to 50. Such a site uses a twentieth of its cores, so readers keep the quick answer.
