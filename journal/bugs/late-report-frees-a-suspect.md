# A late report with no witnesses freed a broken sensor

- **Found by:** The whole simulation, seed 400173 at 6b1589bf. The second case came from looking for the same mistake.
- **How it showed:** After all clocks had jumped, one gateway delivered a window in which only a broken sensor of its kind was heard. Its 8,012 µg/m³ was believed and learned. Two warnings followed, and a false alert at the next silence. A broken gateway that was first to deliver a silent window was believed likewise, and its sound sensors were blamed.
- **Cause:** Late data was judged afresh, so no verdict counted as a sound one. And suspects are witnesses, even where they are most of those heard.
- **Fix:** Late readings get no verdict while suspects are 45% or more of those heard. With no verdict, a sensor is suspect if it was so in that window or is so now. Later reports of its neighbours free it.
- **Cost:** A sound late reading of a sensor that is suspect now stays suspect until a neighbour reports that window, or for good if it is now stuck. It is still published as read.
- **Test:** `tests/screening/test_memory.py::test_a_late_report_with_no_sound_majority_frees_no_suspect`, and the next test. Seed 400173 passes with the first half of the fix, and meets the same window.
