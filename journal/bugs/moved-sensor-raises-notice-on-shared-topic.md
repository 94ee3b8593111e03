# A gateway complained of a sensor that had moved to another

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** On a shared topic, the old gateway named it as unknown until its next change.
- **Cause:** The parser still knew it from the earlier list, so it passed as the gateway's own and was dropped later.
- **Fix:** A name is looked up in the list of the reading's window, so it is another gateway's from the move on.
- **Test:** `tests/gateway/test_terms.py::test_a_name_means_what_it_did_in_the_window_of_its_reading`.
- **Script:** `moved-sensor-raises-notice-on-shared-topic.py`
