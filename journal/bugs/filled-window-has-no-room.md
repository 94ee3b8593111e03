# A window that was estimated after its sensors were back had next to no room

- **Found by:** A developer, who is a model, by reading the code.
- **How it showed:** In a test, the same window's upper bounds were far lower when it was estimated four windows later, as a missed one may be.
- **Cause:** The length of a silence came from when the sensor was last heard. If that lay after the window, it counted as one window.
- **Fix:** It then comes from the history before that window.
- **Cost:** None.
- **Test:** `tests/estimator/test_knowing_less.py::test_a_window_that_is_estimated_after_its_outage_has_ended_has_the_room_of_its_own_time`.
