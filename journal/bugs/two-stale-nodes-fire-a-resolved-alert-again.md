# Two nodes that were both out of date fired a resolved alert again (open)

- **Found by:** `vicinal chaos`, in [run 52](../checks/healing.md).
- **How it showed:** In `replaced-returns`, n4 was cut off and replaced. Meanwhile an alert cleared, and both receivers were told. 24 s later, as n4 came back beside n3,
  which had just started on a disk from before, Alertmanager got the alert as open again. The other replicas resolved it after 1.2 s.
- **Cause:** Inferred, since the record does not name a post's sender. An old block is [posted only on a peer's word](returning-node-fires-a-resolved-alert-again.md) that it has no later one.
  `SenderContext.is_confirmed` takes that word from any peer, even one that has yet to catch up from an old disk, while the third is silent.
- **Fix:** None has been tried. A peer could give its word only for windows that it is trusted with. With one node down and another restarted, that must not hold back alerts.
- **Test:** None yet. `Lonely` in `tests/alerts/test_returns.py` would need a real peer that has not caught up.
