# A gateway that booted with an earlier time took new readings for repeats

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** All 208 readings were answered 202 and dropped, with no notice.
- **Cause:** The unproved clock found the complete reports that the last boot had made for the windows that it showed. A
  clock was also named by its origin alone, which two boots can share.
- **Fix:** An unproved clock takes up no other's record. Windows that both have filed are merged at the proof. A clock's
  name includes its boot.
- **Test:** `tests/gateway/test_proof.py::test_a_boot_with_an_earlier_time_takes_no_reading_for_a_repeat`.
- **Script:** `stale-boot-clock-drops-readings-as-repeats.py`
