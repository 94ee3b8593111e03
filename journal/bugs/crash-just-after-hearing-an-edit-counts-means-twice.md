# A crash just after hearing of an edit counted means twice

- **Found by:** A model tester.
- **How it showed:** Each mean became exact in two windows. An added sensor's first confirmed readings could be lost the same
  way.
- **Cause:** New terms were used, and mended reports sent, seconds before either was on the disk.
- **Fix:** A gateway names a new schedule only once its withdrawals and terms are saved, and saves its terms before it
  confirms a message.
- **Cost:** A mended backlog leaves up to 8 s later.
- **Test:** `tests/gateway/test_edits.py::test_no_mended_report_is_offered_until_a_crash_cannot_bring_back_the_old`.
- **Script:** `crash-just-after-hearing-an-edit-counts-means-twice.py`.
