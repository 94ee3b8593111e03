# A spell that began just before a blackout was told late

- **Found by:** `vicinal chaos --gateways 800 --minutes 20 --seed 14001`, at 1a80009a. The run at 0e1ad8da failed by as much, but its record is lost.
- **How it showed:** A rule with a hold of three windows was over at the closes of 270, 280 and 290 s. Its correction was due at 332.4 s, and came at 334.7 s.

| Time, s | Event |
|---|---|
| 272.6 | All nodes die, with the close of 270 published |
| 297.6 | Two are started. They publish the close of 310 at 312.8 |
| 315.7 | The third has caught up, so the gap can be filled in |
| 317.4 | The closes of 280 and 290 are served |
| 323.9 | The block of 320 tells 16 spells that lay within the gap. It has found this one too, and only lists it as `unreviewed` |
| 327.9 | The close of 300, which was calm, is served. A node had been killed at 320.6. [The third node had held it back](last-replica-waits-for-the-backlog-again.md) |
| 334.5 | The block of 330, a checkpoint, tells the spell |

- **Cause:** So as not to tell a spell twice, a builder needed every block since the *first* of its windows came. For a spell that began in a live window, that is the whole gap.
  The same held up a spell that outlasted its gap, if another gap followed.
- **Fix:** It needs the blocks since the *last* of its windows came, as no earlier one can have told that spell.
- **Cost:** A block that the builder lacks may have told a shorter piece of the spell. The new correction then overlaps it, and does not say that it supersedes one.
- **Tests:** In `tests/alerts/test_gaps.py`, `test_a_spell_that_began_before_a_gap_is_told_while_the_rest_of_the_gap_is_still_missing` and the next fail without the fix.
- **Slack that is left:** A correction rides on the next live block, so it comes up to a window and that block's wait after the spell is filled in. The run's other corrections had at least 6 s to spare.
- **Rerun:** The same command passed with the fix, in [one run](../history-check.md#seeds-14001-and-14003-again).
  It met the same case: the close of 300 was served at 327.6 s, and the block of 320 had told the spell at 326.4 s.
