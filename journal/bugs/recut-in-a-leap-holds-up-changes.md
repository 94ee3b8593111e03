# A recut that was made during a leap held up later changes

- **Found by:** A model tester, on 0.2.0, with an edit in its place.
- **How it showed:** After the correction, the old cells went on and mutes worked, but nothing else applied before the
  recut's date.
- **Cause:** No configuration began before a recut that it followed.
- **Fix:** The next change that is not a mute is made as a recut, which may begin before the misdated one and leaves it
  with no window. It fences the replicas of every cell that has or is to have its first window or a later one, and not
  only the newest plan's.
- **Cost:** That one change needs every node that holds a cell.
- **Attempts that failed:** Bringing the recut forward with an edit moves the end of the old cells with no fence there,
  and a window gets two plans.
- **Test:** `tests/admin/test_scheduling.py::test_a_recut_made_in_a_leap_holds_up_no_change_after_the_correction`. A
  third of the recuts in the simulation of changes are dated a day ahead.
