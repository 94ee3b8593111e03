# A revoked reader was served after the command had exited 0

- **Found by:** A model tester.
- **How it showed:** 116 requests were answered, sent up to 0.48 s after the exit.
- **Cause:** The node answered the command before its read process had the new list.
- **Fix:** It waits for that process. A stream checks its token before each event, and not before the wait for it.
- **Cost:** `revoke` exits 1 while a read process hangs.
- **Test:** `tests/node/test_revocation.py::test_a_node_confirms_no_revocation_that_its_read_process_lacks`.
- **Script:** `revoked-reader-is-served-after-exit-0.py`.
