# On a full disk, an added sensor's messages were acknowledged and never saved

- **Found by:** A model tester, on unreleased 0.3.1.
- **How it showed:** The gateway was cut off and its disk was full. Later there was room, and a restart lost the messages.
- **Cause:** A failed write counted as done.
- **Fix:** It is tried again, and acknowledgements wait until it works or the nodes are heard.
- **Test:** `tests/gateway/test_terms.py::test_a_strangers_message_that_the_disk_refused_is_saved_once_there_is_room`.
- **Script:** `full-disk-acknowledges-an-added-sensor-unsaved.py`
