# The latest window went back when a cell returned

- **Found by:** A model tester.
- **How it showed:** With `partial=true`, a healthy district's latest window went back by 40 s, in 116 answers, once a paused
  cell answered again.
- **Cause:** The route served the oldest of the cells' newest windows, and a cell confirms its old one before it publishes a
  new one. `/v1/latest` could likewise fall back to an earlier plan.
- **Fix:** A partial read serves the newest window of any cell, waits up to 5 s for the others, and names those that lack it.
  Allowing cells to be one window apart was rejected: a node cannot tell that from a cell that was left out a moment ago on
  another node.
- **Cost:** A partial read waits while cells are a window apart.
- **Test:** `tests/api/test_partial.py::test_the_latest_window_does_not_go_back_when_a_cell_returns`, and the two after it.
- **Script:** `latest-window-goes-back-when-a-cell-returns.py`.
