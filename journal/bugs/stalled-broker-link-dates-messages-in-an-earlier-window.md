# A stalled link dated messages in an earlier window

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** A device that sent 20 and then 30 was exact at 25.
- **Cause:** Ticks that had waited arrived with no number missing, so 8 s of messages lay in a stretch of one tick.
- **Fix:** A stretch needs proof of when it was over. See [undated messages](../undated-messages.md).
- **Cost:** If every hub's link stalls for over 1 s after a close, that stall's undated messages go to `uncounted.csv`.
- **Test:** `tests/hub/test_broker.py::test_a_stalled_link_dates_no_message_in_an_earlier_window`.
- **Script:** `stalled-broker-link-dates-messages-in-an-earlier-window.py`
