# Messages that waited for a setting were never copied

- **Found by:** A model tester.
- **How it showed:** Each hub got an empty disk in turn, as `/safe-to-stop` allowed, and all 18 were gone.
- **Cause:** Twins copy only blocks.
- **Fix:** Once such a message is dated, it is sent as a block too. Both hubs read both copies, which give equal readings.
- **Test:** `tests/hub/test_holding.py`: `test_messages_that_wait_for_a_setting_outlast…`, and the seeded `test_every_message_that_waits…`.
- **Cost:** Each is on a disk up to four times.
