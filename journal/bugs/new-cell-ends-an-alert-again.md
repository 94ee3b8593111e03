# A new cell ended an alert that the old one had ended

- **Found by:** Alert schedule 62051, on windows of 120 s.
- **How it showed:** An alert's `closed` moved by four windows.
- **Cause:** The new cell's builder lacked the old cell's last eight blocks, and went on as if that had died.
- **Fix:** It makes no checkpoint while it lacks windows in which an alert from before the recut could have ended: the alert was not plainly open in
  the last block that it has, or the gap is long enough to clear in. A shorter gap holds up nothing.
- **What failed:** Waiting for any lacking window held back the all-clear after a dead cell's last two, which an existing test forbids.
- **Cost:** If the old cell has really stopped, the new one's endings and corrections wait for up to 30 windows.
- **Open:** After those it goes on, so a longer cut can still end an alert twice. [No fix is possible](alerts-that-nodes-cannot-know.md): a longer wait only moves the limit, and an endless one stops every all-clear after a dead cell.
- **Tests:** That schedule in `tests/alerts/test_schedules.py`, and the last two tests of `test_recut_gaps.py`.
