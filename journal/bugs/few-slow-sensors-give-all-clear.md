# Two slow sensors of sixteen gave an all-clear

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Fourteen sensors died in smoke, and the two sheltered ones cleared the alert.
- **Cause:** One sensor that was heard in twelve windows counted as twelve, and one slow sensor made a window count as
  seen.
- **Fix:** The poll counts each sensor once. A window with no result is seen only if three quarters of its sensors are
  current, which a slow sensor is until its next reading is overdue. That costs time where sensors are slower than the
  average is long: with four sensors at ten minutes, the warning came after 6 minutes and not 4.
- **Test:** `tests/alerts/test_fleets.py::test_two_sensors_of_sixteen_give_no_all_clear`
- **Script:** `few-slow-sensors-give-all-clear.py`
