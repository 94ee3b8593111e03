# A node that came back from a pause fired a resolved alert again

- **Found by:** `vicinal chaos --gateways 800 --seed 9185 --recuts` at `5a9bb99`. A model read its records.
- **How it showed:** The node posted an old block to Alertmanager, which for 1.7 s showed alerts that its peers had resolved.
- **Cause:** Inferred, and not shown: its question to its peers timed out, and it cannot tell slow peers from dead ones.
  That code is the same in 0.3.2.
- **An attempt that failed:** `ae15da2` held back an old block's alerts while no peer answered, which ended this case on real
  processes. But a model tester showed two worse ones, so it was undone:
  - With two nodes dead, an Alertmanager that restarted never got the open alert again.
  - Peers that have no receivers looked silent, and with short windows an all-clear came 33 to 50 s late.
- **The other side:** An old block is posted only once. So if two nodes die at once, an Alertmanager that restarts may lack
  the open alert, as that tester saw once on 0.3.2.
- **Closed:** An old block is [posted only on a peer's word](../alert-versions.md#delivery), and peers with no receivers give theirs.
  With two nodes dead, an Alertmanager that restarts gets nothing, and its watchdog stops.
- **Tests:** `tests/alerts/test_delivery.py::test_a_node_that_returns_fires_nothing_again_even_if_its_peers_answer_too_late`, and `tests/alerts/test_returns.py`
