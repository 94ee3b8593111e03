# Live messages were dropped for 30 s after a reconnect

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** On a link of 0.3 s, 1,554 undated messages were dropped as replays.
- **Cause:** Live traffic alone was fast enough to look like the broker's queue.
- **Fix:** The queue is empty once an acknowledgement brings no further message, which a probe on each side of it shows.
- **Attempts that failed:** Comparing the messages in flight with the most ever seen: a steady stream had exactly 16 in
  flight at every probe, as a full window would.
- **Test:** `tests/gateway/test_freshness.py::test_no_message_is_older_than_its_bound_and_live_ones_are_known_as_such`.
- **Script:** `live-messages-dropped-after-reconnect.py`
