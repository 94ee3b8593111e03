# A node that came back from a pause fired a resolved alert again

- **Found by:** `vicinal chaos --gateways 800 --seed 9185 --recuts` at `5a9bb99`. A model read its records.
- **How it showed:** The node posted an old block to Alertmanager, which for 1.7 s showed alerts that its peers had resolved.
- **Cause:** Inferred, and not shown: its question to its peers timed out, and it took their silence for consent.
  That code is the same in 0.3.2.
- **Fix:** While no peer answers, a block that may be out of date fires no alert that the node has already posted. The
  block's age is taken after the question. An alert that it has not posted may be news, so it waits for at most four
  questions, about 5 s, and only if the next block is 10 s overdue. A district that is held back has its other posts held too.
- **Still open:** Such an alert is then posted, even if it was resolved, and after a restart every alert is one. To hold it
  for longer would lose it when the peers are dead. A pause just after a peer's answer is not noticed either.
- **Test:** `tests/alerts/test_returns.py`, where
  `test_a_restarted_node_that_is_cut_off_fires_nothing_that_its_peers_have_resolved` is an expected failure
