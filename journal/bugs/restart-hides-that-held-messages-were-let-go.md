# Held messages were acknowledged with no copy on the disk

- **Found by:** A model tester.
- **How it showed:** After 8 MiB of others' traffic on a shared topic, a restart lost an added sensor's readings in silence.
- **Cause:** A full file took no more, and the count of those let go was only in memory.
- **Fix:** The file is written anew with what memory holds, and each record has that count.
- **Cost:** The file can take 16 MiB, not 8.
- **Test:** `tests/gateway/test_edits.py::test_the_newest_held_messages_outlast_a_restart_and_the_others_are_named`.
- **Script:** `restart-hides-that-held-messages-were-let-go.py`.
