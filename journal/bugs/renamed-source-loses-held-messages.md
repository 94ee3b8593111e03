# A renamed source lost its held messages

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** An added sensor's acknowledged readings stayed unread on the disk. With a new port too, the broker's queue was left as well.
- **Cause:** Files are named by source, and only sessions were taken over, and only on one port.
- **Fix:** Held messages carry their settings, so a departed input's are read with no heir to guess. A session also goes to a source that differs only in its port.
- **Cost:** None. A queue on a different broker or account is still not read, as the gateway no longer has its secrets.
- **Test:** `tests/gateway/test_retained.py -k departed`.
- **Script:** `renamed-source-loses-held-messages.py` and `changed-broker-abandons-its-queue.py`.
- **Then:** The first fix handed the files to the session's heir. A second tester showed that this left out HTTP, and that another account could become the heir and lose the queue.
  A third lost the queue by giving an anonymous source a user, which now makes an heir of last resort.
