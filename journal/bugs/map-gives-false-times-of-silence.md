# The map gave false times of silence

- **Found by:** A model tester.
- **How it showed:** A device that was exact showed a "Last heard" of ten minutes before. One minute into a site, devices were "silent for 3 hours", and all others had "sent under 75%". An outage was "back since" the time at which it began.
- **Cause:** The panel showed the last check's time. Never-heard devices were listed with the silent. Windows from before the site's first reading counted as due. The list had one wording for every state.
- **Fix:** The panel takes the silence from the sensor's live history. Never-heard devices have their own list. Nothing is due before the first reading of any sensor. A recovered outage says when it fell silent.
- **Cost:** In a site's first hour, a loss that every sensor shares does not lower any capture.
- **Test:** `tests/web/test_devices.py` and `tests/web/test_device_checks.py::test_a_new_site_has_no_weak_devices_and_none_that_are_silent_for_hours`.
