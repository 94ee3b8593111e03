# The rolling hour of an id that a recut dropped was refused

- **Found by:** A model, on 0.3.1.
- **How it showed:** `rolling?at=` gave 404 `not_published` for any time after the recut, though the hour held its results.
- **Cause:** The time was compared with the newest window of the id's own cells, which had ended.
- **Fix:** For such an id it is compared with the site's newest window. The NowCast had the same fault.
- **Test:** `tests/api/test_recuts.py::test_the_rolling_hour_of_a_sensor_that_a_recut_dropped_can_end_after_that`
