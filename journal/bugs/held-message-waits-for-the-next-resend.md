# A message that waited for another came 15 s after it

- **Found by:** The whole simulation, seed 400126 at 6b1589bf.
- **How it showed:** The all-clear of an alert that had ended before the nodes first used the webhook came 15.3 s after its close, and 15 s after that of its successor.
- **Cause:** Such a message waits until the present of its track has been told. It is not among those that are owed, so nothing woke the sender for it before the next block or the next resend. The end of a replaced alert waited likewise for a receipt from a peer.
- **Fix:** A round that gains a receipt is followed by another at once.
- **Cost:** One more round, which usually sends nothing, after each that delivers.
- **Test:** `tests/alerts/test_delivery.py::test_what_waited_for_the_present_follows_it_with_no_further_block`
