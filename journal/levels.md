# Levels, and rolling restarts

**Problem.** Nodes of two releases refused each other, so every upgrade stopped the city. Nothing said when a node could be stopped.

## Decisions

- **The level is a field of the chain**, inherited by later entries. What is written or sent goes by the newest configuration.
  What is built into a block goes by the block's own, which is the same on every node for ever. Going by the time of reading would
  give one version two values.
- **Raising it fences like an edit in use.** A node fetches the entry before it answers a peer that has it, so nothing of level 2
  reaches a disk that lacks the entry, and the old release can then be relied on to refuse that disk.
- **TLS offers one protocol name for each level spoken.** Two ends need one in common. The name that is agreed decides nothing else.
- **`/safe-to-stop` asks the peers afresh**, and uses no gossip, since what a peer said before its own restart must not count. Each peer
  judges its own fitness and answers in words, so a later release can be stricter with no new message. The same call carries the release.
- **A stop waits for the calm between two windows**, where leads and gateways move for free. There is no message that hands over a lead.
- Level 1 is commit 85dca58. It has the probe and the clean stop, since it is the old side of every rolling test.

## What the first rolls found

| Found | Cause | Fix |
|---|---|---|
| 18 reads failed on two nodes | The drain cut off long polls, on the guess that they are like subscriptions | It waits for them, up to 12 s |
| One read failed on two nodes, in a later run | A restarted node answered 200 with its first open port, and the next was down 95 ms after a reader had found the first one down | It answers 503 until it has served for 1.5 s |
| A new site with no gateway was never safe to stop | Its disks still counted as unconfirmed | New disks count, as they do in the start read |
| By reading: a site with silent gateways could not be rolled | A restarted replica never learns which gateways report | Only one of the two peers must know, and for 30 s at most |
| By reading: webhook messages would be repeated | Peers ask for a sender's receipts only after their turn | A stopping node sends its receipts |

The rolling test also failed once with its three cores shared with two other sites. Heavy reads timed out on every node, before the first
stop too. It passed on two cores.

## The benchmark

Seeds 0, 1 and 2 at commit f6285c8, with 400 gateways on six nodes, and ten cores for each run. Two targets were missed.

- **No window over 3 s.** The slowest took 4.7 s in each run, and 1.8 to 3.6 s with no restart. The likely cause is a gateway that falls
  silent just as its node restarts. The nodes cannot tell it from one that is changing nodes, and wait 3.5 s for it, as after a crash.
- **No message repeated.** Seeds 0 and 2 repeated 3 and 8 messages. The six that were printed came 4.0 s after a close, and some told of
  windows a minute or two old. One guess is that a stop left a window's messages to a peer, whose turn came as the node returned. So a stop
  now first gives them 1.5 s. That would not explain old messages, which point to receipts lost in the roll onto empty disks. Three nodes
  with 60 gateways repeated nothing in 18 restarts without the change, or in 15 with it. The cause was not confirmed.

Seed 0 repeated none of 377 messages at 9208892, on busy cores. Reading the code still showed a race: a returning first replica sends at once,
though the second's turn may just have come, and neither knows of a post in flight. A test now shows that repeat. So for its first 8 s a node
waits a turn and a half more, and the stop's 1.5 s is deleted.

The test that blames missing gateways on a restarted node used a normal approximation on counts of one or two. One silent gateway passed it, if
the node had served 10 of 66. It now has Yates's correction.

### After both fixes

The same seeds ran once each at dca63f04, on ten cores of an otherwise idle AMD EPYC machine. `OLD` is the `vicinal` of 85dca58:

```sh
vicinal chaos --gateways 400 --nodes 6 --cells 6 --seed 0 --minutes 4 --fault upgrade --fault reimage --fault roll --upgrade-from OLD
```

Before each, 85dca58 ran alone as a baseline, with `--minutes 1.5 --fault roll`. All six runs passed the checkers, whose deadline is 15 s.

| Commit | Seed | Restarts | Worst wait: upgrade | Reimage | Roll | No node restarting | Windows over 3 s | Slowest alert | Repeated messages |
|---|---|---|---|---|---|---|---|---|---|
| dca63f04 | 0 | 20 | 2.6 s | 4.7 s | 1.7 s | 3.7 s | 2 of 24 | 7.7 s | 0 of 380 |
| dca63f04 | 1 | 20 | 3.7 s | 4.7 s | 4.7 s | 2.6 s | 4 of 24 | 7.1 s | 0 of 282 |
| dca63f04 | 2 | 20 | 4.9 s | 3.8 s | 1.7 s | 2.2 s | 3 of 24 | 5.3 s | 0 of 483 |
| 85dca58 | 0 | 6 | | | 1.8 s | 4.7 s | 1 of 9 | 4.6 s | 0 of 211 |
| 85dca58 | 1 | 6 | | | 1.7 s | 1.8 s | 0 of 9 | 4.6 s | 0 of 122 |
| 85dca58 | 2 | 6 | | | 1.6 s | 1.7 s | 0 of 9 | 5.8 s | 0 of 256 |

**No message was repeated or late. The 3 s target is still missed,** and Yates's correction did not lower the worst wait.

Five of the nine slow windows took 3.7 to 3.8 s, which fits `RECONNECT_S` (3.5 s) and a build. By reading, `Gatherer._moving_until_s` has two
ways there. A replica waits that long from its own start for any expected gateway, and after a start it expects all of them, the dead ones too.
Its peers wait that long from the close if the restarted node's gateways stand out among the missing. Neither asks whether the stop was planned.
The other four took 4.7 to 4.9 s, as did one of the baseline's, and that further second is not explained. No cause was confirmed from logs.

## Python

The failure of every reader's connection on conda-forge's Python came from a socket option whose name that build lacks.
On 3.15 the read process also opened its port before it had joined its node, which then was never safe to stop. The pinned NumPy and
SciPy have no wheels for 3.15, so it has pins of its own.

## A false `dark` during a slow upgrade

Nodes of level 1 answer no survey for stopped cells. On starved cores, a roll left all of one cell's nodes on that release for over 45 s after a
majority of the registrars had been upgraded, and those raised `dark` for a cell that was publishing. Silence now counts only from level 2.

## A gateway's folder

A gateway wrote its newest formats from its first start, so [one that was taken back lost readings](bugs/gateway-taken-back-loses-readings.md). Its folder now has a level,
which follows `Receipt.level`, or for a new gateway its file. The mark is synced before any format goes by it.

The question was where to keep the mark. These were compared by reading 0.4.0.dev2's code.

| Place | What 0.4.0.dev2 does with a later folder |
|---|---|
| A file of its own, or a field in `plan.json` | It runs, takes later records for damage, and deletes its log |
| A higher format in the gateway's file | It refuses, but the file is not in the folder, and a gateway that was never upgraded would refuse a fresh bundle too |
| **`lock` becomes a folder, which holds `level-4`** | It exits 2 before it has touched anything, since it opens `lock` as a file first |

Its message is only "Is a directory", so the mark's text and the manual say why. Newer gateways lock the data folder itself, and `lock` too while that is a file.
`tests/gateway/test_going_back.py` takes a real 0.4.0.dev2 gateway forward, back over spooled, logged, held, withheld and queued readings, forward again, and then finds it refused.
