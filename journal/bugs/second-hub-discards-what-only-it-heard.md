# The second hub threw away undated messages that only it heard

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** 193 of 10,000 did not count, and `uncounted.csv` was empty.
- **Cause:** A hub let its readings go once its twin had dated the same ticks.
- **Fix:** Each hub files every message that it can date. It lets go of any other only if its log has that very reading. See [undated messages](../undated-messages.md).
- **Test:** `tests/hub/test_undated.py::test_a_message_that_only_one_hub_heard_counts_or_is_named`.
- **Script:** `second-hub-discards-what-only-it-heard.py`
