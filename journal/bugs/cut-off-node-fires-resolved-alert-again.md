# A cut-off node fired a resolved alert again in Alertmanager

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** It fired for about 5 s more.
- **Cause:** A node went on repeating its newest block until the next was 10 s overdue.
- **Fix:** It repeats a block only until a second before the next window closes.
- **Test:**
  `tests/alerts/test_delivery.py::test_a_node_that_lacks_the_next_window_does_not_fire_again_what_its_peers_have_resolved`
- **Script:** `cut-off-node-fires-resolved-alert-again.py`
