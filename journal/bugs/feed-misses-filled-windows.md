# The feed missed windows that were filled in, and revisions that a rebuild lost

- **Found by:** A model tester.
- **How it showed:** A subscriber that began after an outage, before any replica had caught up, got only the last 360 of the
  windows that were then filled in. The tester's script was lost, so this case comes from its description and the code. After
  a rebuild, a subscriber kept a revision that only the lost nodes had.
- **Cause:** With no snapshot of the past, the feed guessed that the outage was at most one span long. Where a range's count
  was unchanged, it sent only windows past their first serial.
- **Fix:** With no snapshot, every window in reach is owed. Any replica with its history now gives that snapshot, even before
  it has caught up. Before a rebuild's end, a range that differs is sent whole.
- **Cost:** A partial subscriber that begins while no replica of a cell answers is later sent all of that cell's windows
  within `lateness_days`.
- **Test:** `tests/api/test_missed.py::test_a_feed_that_began_before_any_node_had_caught_up_sends_what_is_filled_in`, and
  `tests/api/test_rebuilds.py::test_a_subscriber_is_sent_a_window_whose_revision_was_lost`.
