# Two nodes that were both out of date fired a resolved alert again

- **Found by:** `vicinal chaos`, in [run 52](../checks/healing.md).
- **How it showed:** In `replaced-returns`, n4 was cut off and replaced. Meanwhile an alert cleared, and both receivers were told. 24 s later, as n4 came back beside n3,
  which had just started on a disk from before, Alertmanager got the alert as open again. The other replicas resolved it after 1.2 s.
- **Cause:** An old block is [posted only on a peer's word](returning-node-fires-a-resolved-alert-again.md) that it has no later one. That word and the node's own make a majority,
  but either counted even from a disk that might be old. The run's record does not name a post's sender. On three real nodes, one paused and one on an old disk, the same came 2 s after their return.
- **Fix:** It takes two replicas that are trusted with every later window, as they must be to vote. An answer now says from when. One from an earlier release counts as before.
- **Cost:** With one replica down and another restarted, an overdue block from before the restart is not posted, nor its endings sent, until the next is published.
- **Left:** Two such nodes that are still the cell's replicas go on to publish without the ending. [No fix is possible](alerts-that-nodes-cannot-know.md) for that.
- **Test:** `tests/alerts/test_returns.py::test_an_old_block_is_posted_only_on_the_word_of_two_that_cannot_have_forgotten_a_later_one`.
- **Script:** `two-stale-nodes-fire-a-resolved-alert-again.py`.
