# Stale lists, a gateway's level, and restores beside the archive

A model that wrote none of these changes read them, and ran real nodes and gateways. Its own fixes have had no second reader.

## Twins

| Limit | Commit | Verdict |
|---|---|---|
| Nodes run without a mute that two of them missed or lost | 3a3f0675 | A limit. Files, calls and their times are equal, and the comparison fails if no disk is lost. The twin must publish, as one node of a cell kept its disk. Tests assert the warning, and the stop once a gateway calls |
| Nodes with empty disks and their first bundles take themselves for a new site | 3a3f0675 | A limit, by the same comparison. The twin is a new site |
| SQL gives retracted results from an old folder and a store that was down | 76d4675e | A limit. The folder and both stores are equal to the byte, and the twin has no retraction. A test asserts the warning, also after a restart |

## Changed tests

| Change | Commit | Verdict |
|---|---|---|
| The expected failures of those three became tests of what is promised | 3a3f0675, 76d4675e | Justified |
| "0.4.0.dev1 can read the spool" became a real step back to 0.4.0.dev2 | 09f0c1dd | Justified, since released code cannot be mended. The loss under 0.4.0.dev1 now has no test, and stays a known issue |
| "Spans of a lost change are taken up" became a test that SQL keeps them and `status` warns | 76d4675e | It asks for less, but the archive has no copy of the change. It stays a known issue |
| The node's unit has no `ProtectHome` | 76d4675e | It lets an archive lie under `/home`, at the price that a node can read what its user may there |
| `old_level` is drawn from 1, 2 and 3 | 09f0c1dd | Justified. A tenth of all seeds now upgrade from 3 and not 2, so replay earlier ones at their own commits. 401171 and 402118 keep their shapes. The first still fails by 22 s. The second failed as before at that commit, where a simulated gateway also exited, and passes since its fix |
| A lagging replica's view names single windows, not whole spans | 4757c6f9 | It asks for less: such a replica can now move `complete_until` back for a while. That errs on the safe side, so it stays |

## What held

- A gateway went forward, back and forward again, with kills, three topics, a declared unit and zone, and messages that waited for a setting. Every reading counted once, by the settings of its time.
  Six kills just after `upgrade --finish` left one mark. No power was cut: the order of its syncs was only read.
- Stale lists were refused after a mute, with `--recut` and `--accept-loss`, from a backup of the folder, and behind a scheduled change. Of three at once, one was made and two were refused.
- Restored nodes got their archived results back after an edit, a retraction and a spare's takeover, also with two nodes of 0.4.0.dev2.
- With a mirror and restarts, `complete_until` passed no lacking window while 750 were filled in. 0.4.0.dev2's `sql` agreed.

## What did not

- [An old list](../stale-lists.md#options) was taken from a folder that had caught up, or been copied.
- `vicinal sensors` changed labels that are named like real columns.
- [A lost recut](../bugs/restored-nodes-pass-over-a-lost-recut.md).
- After a restore, a new edit from an older folder gave up the lost change, and its archived results, with no `--accept-loss`, if no gateway knew of it. The author saw this, and `apply` now refuses.
- Nodes took a signed calibration of no kind, a negative `lateness_days`, a `retention_days` of zero and an endless mute. These are now refused.
  They still take a change that is dated centuries ahead, and later ones would wait behind it.
- Beside one node of 0.4.0.dev2, an unusable change stayed undecided and held up `apply`, even after that node was upgraded, while `status` said healthy. Beside two, it was decided, and the upgraded node
  stopped serving. It takes a signer other than `apply`, and is an expected failure in `tests/site/test_soundness.py`. Nodes of that release also still fill in windows that the others hold for a lost change.
- After all disks were emptied, beside two nodes of 0.4.0.dev2, `complete_until` went to and fro by 64 s. Neither time passed a window that the site had or would fill in.

## A second reader of those fixes

Another model read 5b2579bf, fa3dcffb, ae753ba4, 501dc0d8 and 9ea23a6d, and ran real nodes. Its own fixes have had no second reader.

| Change | Commit | Verdict |
|---|---|---|
| A folder of 0.4.0.dev2 could take back its earlier edits once it had applied a list, and the test now expects a refusal | 5b2579bf | Justified only with a way out. That folder and list equal a stale copy's, so refusing is right. But the advised export was refused too, which [is mended](../stale-lists.md#the-export) |

The second reader changed two tests in `test_staleness.py`, which nobody has judged. Both took back one sensor of an edit that the folder had no note of, and that is now refused.

- One folder added and retired, moved and moved back, recalibrated twice, dropped its calibration column and recut with the same list, and was never refused.
  Once copied or upgraded, it was refused only where it took back a batch from before that.
- An emptied node fetched a chain of 0.4.0.dev2 with a mute of 364 days, `lateness_days = 1` and `retention_days = 2`. That release signs no endless mute, and checks periods as nodes now do.
- A restore with fresh bundles got its results back, and the next edit did not wait.
- Three things did not hold: [SQL after a lost recut](../bugs/restored-nodes-pass-over-a-lost-recut.md), [a mute](../bugs/mute-gives-up-an-archived-change.md) and [a store that hangs](../bugs/edits-wait-for-a-store-that-hangs.md).
