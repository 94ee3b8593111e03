# New readings of a device that had joined again were dropped

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 5 of 8 got 202 and vanished, with no counter.
- **Cause:** A frame was known by device, counter and bytes, and the counter restarts with each session.
- **Fix:** The session is part of the key, and repeats are counted.
- **Test:** `tests/gateway/test_payloads.py::test_a_device_that_joined_again_may_send_the_same_counter_and_bytes`.
- **Script:** `rejoined-device-frames-dropped.py`
