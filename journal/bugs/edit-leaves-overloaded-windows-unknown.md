# An edit of the sensors left `overloaded` windows unknown for good

- **Found by:** A model tester.
- **How it showed:** One sensor was added before such a window's estimate was due. It was still unknown after 200 s.
- **Cause:** Only the publisher of the present list could estimate.
- **Fix:** That of the block's own list does, with the model carried over as for a missed window.
- **Cost:** A revised block of an earlier list is decoded once more.
- **Test:**
  `tests/node/test_publishers.py::test_an_overloaded_window_is_estimated_long_afterwards_though_its_gateway_is_back`.
- **Script:** `overloaded-window-is-never-estimated.py`.
