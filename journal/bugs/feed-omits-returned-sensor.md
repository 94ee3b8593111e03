# A subscriber by id missed a sensor that returned after a recut

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 9 of 9 results were left out, and the cursor moved past them.
- **Cause:** Each id's cells were fixed at the subscription.
- **Fix:** They are looked up for each event, and the stream ends if an id gains a cell that it does not watch.
- **Test:** `tests/api/test_recuts.py::test_a_subscriber_gets_a_sensor_that_returns_after_a_recut`.
- **Script:** `feed-omits-returned-sensor.py`
