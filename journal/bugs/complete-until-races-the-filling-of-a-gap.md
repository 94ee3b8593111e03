# `complete_until` passed windows that were being filled in

- **Found by:** The outside script of [the earlier bug](complete-until-passes-over-missed-hours.md), once, at fa96ef3f on busy cores. It had passed at 1a80009a.
- **How it showed:** Seven hours after a stop, 14 answers were right. The next was complete up to 00:13:30, and lacked 80 windows before then.
- **Cause:** Not shown. By reading, `Archiver._view` is given the spans first, and asks for the unfilled windows afterwards. A span whose first blocks are filled in between is in neither list.
- **Fix:** **Open, and not attempted.** Try asking for the unfilled windows before listing the spans.
- **Cost:** None.
- **Test:** **None yet,** not even an expected failure.
- **Script:** `complete-until-passes-over-missed-hours.py`.
