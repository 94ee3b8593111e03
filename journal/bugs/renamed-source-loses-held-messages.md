# A renamed source lost its held messages

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** An added sensor's acknowledged readings stayed unread on the disk. With a new port too, the broker's queue was left as well.
- **Cause:** Files are named by source, and only sessions were taken over, and only within one account.
- **Fix:** The heir also takes those files, and the same host and topic make an heir too.
- **Cost:** None. A queue on a different broker is still not read, as the gateway no longer has that one's secrets.
- **Test:** `tests/gateway/test_retained.py::test_a_renamed_source_takes_over_the_held_messages_even_on_another_port`.
- **Script:** `renamed-source-loses-held-messages.py` and `changed-broker-abandons-its-queue.py`.
