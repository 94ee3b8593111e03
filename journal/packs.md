# Packs, and plain batches

**The problem.** A report cost three nodes 178 µs, against a floor of 27, and [ten small patches](report-cost.md) had moved little. No step was
over 3 µs: the cost was that of running Python statements for each report, in a dozen places, on each of three nodes.

## What was built

- A **pack** is one window's reports as columns: joined ids, bodies and gateways' names. Replicas take, copy, store and build from packs.
  Sets of ids are sorted arrays, and sets of gateways are the bits of a Python integer.
- A **plain** batch has one sound, live report and a steady clock. Those with the same standing, window and cells form a *convoy*, with one pack,
  one outcome and one receipt. Any other batch takes the old path, which is also the quick path's test.
- From level 4, a `Share` carries packs, and peers' messages of over a packet are compressed.
- A pack already was a row of `hot.db`, so no stored format changed.

## Against the target

**The target of 0.4 times was missed, as far as a busy machine can tell.** By `benchmarks/scale/steady.py`, in CPU µs a report for main processes and front ends, with no workers:

| | ec1130d2, on HTTPS | 25ee1ddb | Ratio | Runs |
|---|---|---|---|---|
| 50,000 gateways | 136 | 86, on datagrams | 0.63 | One each, in turn, at loads of 42 and 25 |
| 12,000 gateways | 154 | 137, on HTTPS (91c0265e) | 0.89 | One each, side by side |

The last receipt of 50,000 came after 1.4 to 1.6 s, where it had taken 2.1 to 2.4.

## Each change by itself

`benchmarks/scale/steady.py`: CPU µs a report in the main processes of three nodes, for 50,000 gateways of 8 sensors on datagrams, with Paxos
and no workers. All on six cores of a machine whose load was 17 to 70 on 32, where one commit gave 75 to 105. **So only the first two steps are resolved.** The 81, 97 and 79 had profilers attached to one node.

| Each row adds to the last | µs | Runs, and load |
|---|---|---|
| Datagrams into the old code | 136 | 1, at 18 |
| Packs in the replicas and the store | 117 | 1, at 17 |
| Plain batches | 81, 90 | 2, at 25 and 29 |
| Rounds of up to 512 batches or 40 ms, where they had been 96 or 6 ms | 90, 97 | 2, at 38 and 62 |
| The datagram server's own quick path | 79 | 1, at 70 |

Longer rounds were meant for reports that come evenly, which this benchmark's half-second burst does not show. In a real bench of 12,000 gateways they took the
array checks from 9.6% of the main process's samples to 4.7%, though the second run also had datagrams.

| Elsewhere | Before | After | Runs |
|---|---|---|---|
| A worker's remapping and merging, µs a report, with each array joined once | 7.3, 6.2, 5.6 | 5.4, 3.4, 3.3 | In turn |
| 800 gateways on HTTPS, core-seconds a window on three nodes | 0.58, 0.57 | 0.59, 0.58 | Side by side. On datagrams, 0.66 and 0.62 |
| Backlog of 6 windows a batch, µs a report on one node | 22, 33, 26 | 21, 21, 24 | In turn |
| Backlog of one gateway, so that each pack is one report | 105, 118, 102 | 117, 112, 117 | In turn |

"Before" is ec1130d2. Backlog had first become a quarter *slower*, partly by packs' fixed cost. Two older wastes paid for that: every late report asked its cell
whether it must wait, and a cache of one window's routes missed on each report of a batch.

## Where the design was wrong

**The NumPy scanner lost.** Its 1.1 µs was measured on a whole cell at once, but a round has tens or hundreds of batches, and the scanner costs about 350 µs before the first.

| Reports in a round | 8 | 48 | 192 | 1,000 |
|---|---|---|---|---|
| The scanner, µs a report | 45 | 9.5 | 4.0 | 2.0 |
| msgspec, then the array checks that were there | 15 | 6.0 | 5.0 | 7.1 |

Those are medians of seven. The scanner would also have been a second parser, tied to the order and width of every field. So msgspec decodes, into a type that has only the fields that
the quick path understands, and a new field sends a batch down the other path. The scanner is in `experiments/scanner`. In a worker, whose rounds are whole cells, it would still save 2 µs.

**Packs name their gateways.** Numbers would tie a stored or travelling pack to one sensor list, through edits, recuts and restores. Each replica numbers the names for
itself. That costs a dictionary's cache misses, about 6% of intake.

**Bodies are a list, not one buffer.** msgspec makes and copies a list of bytes faster than NumPy gathers ranges of uneven length. This was reasoned, not measured.

**Batches with news were at first not plain.** In the first national run only 6% of stored reports were, since after any outage every gateway tells of its backlog.
They are plain now, and only their statuses are kept one by one.

## Bytes between nodes

On the national trial's machines a packet costs 47 µs, and a node sent its peers 22 MB a window. Counted by message, for a node with 4,000 gateways of its own, in one run on HTTPS:

| Message | kB a window | What was done |
|---|---|---|
| `Share` | 1,230 | Compressed: 145 B a report became 85, for 0.6 µs and 0.2 at each peer |
| `Accept` | 570 to 820 for each block, and again for each revision | Nothing. After a cold start, a third or more is the outage record, which describes every silent gateway in every block |
| `AskMissing`, under overload | Up to 1,290 | Compressed. It is still asked again as long as reports keep coming |
| `Heartbeat.returning`, in a storm | Up to 410 | Each name goes to a peer once, where every heartbeat had them all |
| `Fit` | 260, in a site's first six windows and then one in six | Compressed if that gains a tenth |

Zstandard's level −1 gave 90 B, and level 3 gave 83 for 1.0 µs. The totals were not counted again.

## Checks

`tests/node/test_plain_path.py` gives both paths the same spoiled batches, and compares receipts, packs, cells, clocks and statuses. Conditions were taken out of the quick path in turn, 26 in all.
The test at first missed five: revocations, a newer plan, a change that was given up, assignments and proofs. It was extended until it caught each.

| Run | Result |
|---|---|
| The whole simulation, 10 fresh seeds, and 8 that begin on ec1130d2 | Passed |
| 12 more, after compression | Two failed, where the checker took a floor off a period's version after a restore. Both pass with the checker mended |
| `tests/chaos/test_rolls.py` | Passed |
| `vicinal chaos`, seed 0, twice at once | One passed. In the other, all history got raised versions with no restore of all nodes, and alerts were opened again. That was passed on, and not traced here |

## What stands in the way

In the last profile, of the main process's samples: decrypting, answering and the datagram sockets 39%; decoding, checking and hashing 17%; replicas' bookkeeping and halos 8%; the store's thread 5%, besides its time in SQLite.
No line is over 6%, and the dearest are first touches of a gateway's objects. The next steps, by size:

1. **Fixed costs.** With 12,000 gateways spread over two seconds, a report costs about 200 µs, since each cell then syncs and sends some twenty small packs for each replica. A saturated node
   already makes them larger. One pack for all of a node's cells would need one file for them.
2. **C for the usual datagram,** from `recvmmsg` to the pack: perhaps 25 µs. It would parse untrusted bytes in the main process, and repeat the checks.
3. **Looking at the datagram sockets every 5 ms** in place of waking for each: 215 and 220 µs became 198 and 207 in that spread-out trial. The server [now does so](failover.md#cheaper-datagrams), every 4 ms.
4. Empty batches, backlog and hubs' batches take the old path, at about 20 µs each on one node.
