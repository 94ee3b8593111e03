# One power cut could empty both of a gateway's files of clocks

- **Found by:** A model, by reading 0.3.2. It was shown on a simulated disk only.
- **How it showed:** With `clocks` and `clocks.copy` empty, a backlog that a wrong clock had stamped was published under
  that time.
- **Cause:** Both are renamed into place with no sync. A file system may save the names before the bytes.
- **Fix:** The gateway's chores write a third, `clocks.synced`, in a thread. It is read if the others are damaged. A sync
  in place would let a slow card hold up readings.
- **Cost:** Two syncs after each change. A change in the last few seconds before a power cut can still be lost, and
  `uptimes` has no such file.
- **Test:** `tests/gateway/test_memo.py`
- **Closed:** The synced copy is written before the inputs open, and at each change of clock. If all copies are damaged, every earlier time counts as shown by an unproved clock. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
