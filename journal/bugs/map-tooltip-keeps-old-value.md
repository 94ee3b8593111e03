# A tooltip on the map kept an old value

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** After 108 s it said 21.5, and the panel 42.8.
- **Cause:** It was written only when the mouse moved.
- **Fix:** It is written whenever the map is drawn.
- **Test:** `tests/web/test_truthfulness.py::test_a_tooltip_and_the_rings_of_an_estimate_follow_the_newest_window`.
