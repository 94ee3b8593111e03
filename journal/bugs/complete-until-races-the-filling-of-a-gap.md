# `complete_until` passed windows that were being filled in

- **Found by:** The outside script of [the earlier bug](complete-until-passes-over-missed-hours.md), once, at fa96ef3f on busy cores. It had passed at 1a80009a.
- **How it showed:** Seven hours after a stop, 14 answers were right. The next was complete up to 00:13:30, and lacked 80 windows before then.
- **Regression of:** [The earlier bug](complete-until-passes-over-missed-hours.md), whose fix was partial.
- **Cause:** Two. `Archiver._view` was given the spans first, and asked for the unfilled windows afterwards. It also took a generation to have every window before its last, so a gap that was filled after the upload counted as archived.
- **Fix:** A window waits until a manifest lists it. See [the decision](../archive-progress.md).
- **Cost:** Each write of the progress reads the manifest of every span that has both a generation and a waiting window.
- **Test:** The three tests of `tests/archive/test_progress.py` that begin `test_complete_until`.
- **Script:** `complete-until-passes-over-missed-hours.py`.
