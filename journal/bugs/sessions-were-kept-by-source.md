# Splitting or merging MQTT sources misread or lost messages

- **Found by:** A model tester, at 1a80009a. The first is new since 4dece0a.
- **How it showed:** After a split, the former session brought the new source's live messages too, by the old settings: 20 was an exact 110. After a merge, one source's queue was never read.
- **Cause:** Each source had its own record of sessions, and a second mechanism handed on those of renamed sources.
- **Fix:** One record has all a gateway's sessions. A former session gives way to every later one of its broker, and any source with a new session takes over a departed source's.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_each_message_is_read_one_way_however_sources_share_out_the_topics`.
- **Script:** `split-source-is-read-twice-by-two-settings.py` and `merged-source-abandons-its-queue.py`.
- **Then:** A second tester had a queue held up by another source whose password had expired. Only connected ones are now awaited.
