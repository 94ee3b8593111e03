# A clock that was slow at every boot made nodes retract real windows

- **Found by:** A model tester, on the first fix of retraction.
- **How it showed:** NTP had stepped the site 130 s forward. At the next slow boot, 45 of 55 real windows were retracted
  at once.
- **Cause:** The step forward counted as a leap, and the boot as its correction.
- **Fix:** A restart undoes a leap at once only if the time before it had stood for longer than the time since, or that
  is under a minute.
- **Test:**
  `tests/replication/test_clock.py::test_a_restart_undoes_a_leap_at_once_only_if_the_time_before_it_had_stood_for_longer`.
- **Script:** `slow-boot-clock-erases-real-windows.py`
- **Closed:** Its fix and test went with the rule. Nodes that start in the past wait, and retract nothing. See [the
  rule](../running-nodes-keep-their-time.md).
