# A steady sensor's retained readings were dropped as copies

- **Found by:** A model tester.
- **How it showed:** Sensors slower than the site's period published one undated, retained value on time. Of 30
  acknowledged messages, 3 counted.
- **Cause:** A topic's usual gap began as the site's period, and was learned only from messages that were taken for new.
- **Fix:** It begins as the sensor's stated period. A copy with no sign of a bridge is withheld, and no longer dropped.
  Even spacing is no proof of a live device, since a bridge that keeps failing connects at even gaps too.
- **Cost:** A bridge that the broker does not announce now leaves withheld reports to discard.
- **Test:** `tests/gateway/test_retained.py::test_a_steady_device_that_keeps_its_stated_period_always_counts`.
- **Script:** `steady-retained-readings-are-dropped-as-copies.py`.
