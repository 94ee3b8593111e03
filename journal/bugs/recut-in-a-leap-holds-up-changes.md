# A recut that is made during a leap holds up later changes (open)

- **Found by:** A model tester, on 0.2.0, with an edit in its place.
- **How it showed:** After the correction, the old cells go on and mutes work, but nothing else applies before the
  recut's date.
- **Cause:** No configuration begins before a recut that it follows.
- **Fix:** None. It needs a third kind of change, which fences both the old cells and the waiting ones from an earlier
  window and leaves the waiting plan with no window.
- **Attempts that failed:** Bringing the recut forward, as an edit is, moves the end of the old cells with no fence
  there. The simulation catches exactly that as "a recut takes no fences": a window gets two plans. Refusing recuts
  after a jump would also refuse them after every step of NTP.
- **Test:** `tests/admin/test_scheduling.py::test_a_recut_made_in_a_leap_holds_up_no_change_after_the_correction`, an
  expected failure.
