# Renaming an MQTT source lost the broker's queue

- **Found by:** A model tester.
- **How it showed:** `[mqtt]` became `[sources.city]` while the gateway was stopped. Four readings that the broker had
  confirmed never counted.
- **Cause:** The client's id, and the record of its sessions, go by the source's name.
- **Fix:** A new source takes over the sessions of any that has gone and had the same broker and user, and drains them like
  a former topic's.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_a_renamed_source_takes_over_its_former_session_and_no_other`.
- **Script:** `renamed-source-loses-the-brokers-queue.py`.
