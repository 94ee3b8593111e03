# A stray passed for a tick of the window before, or hid behind a shifted beat

- **Found by:** A model tester, during the work on 0.3.3. 0.3.2 gets both cases right.
- **How it showed:** A window with a stray and a delayed reading was exact without the latter. In one case the sensor ticked
  0.12 periods before each boundary. In the other, windows had five readings and its beat had just shifted.
- **Cause:** A tick just before the window counted as missing, though it had come. And a short window's beat was judged
  only together with the stamps before it, which had the old phase.
- **Fix:** A tick that the window before has is not missing. A beat that the two windows do not share is the window's own.
  In the tester's 31,752 mixed windows on the gateway's core, 80 are no longer exact and wrong, and one newly is.
- **Cost:** 12 of those windows went from exact to partial, and 7 the other way. A second tester showed a short window
  with no stray that [stays partial](stall-leaves-a-complete-window-partial.md), as its stamps ran up to 0.9 periods late.
- **Test:** In `tests/gateway/test_completeness.py`, `test_a_stray_reading_is_not_taken_for_a_tick_that_the_window_before_has`
  and `test_a_stray_reading_is_known_in_a_short_window_whose_beat_has_just_shifted`
