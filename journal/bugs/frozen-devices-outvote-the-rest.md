# Frozen devices outvoted those that saw the smoke

- **Found by:** A model tester.
- **How it showed:** Six in ten devices repeated their last value. In smoke of 90 µg/m³ every district was `under`, and the sound devices were suspect.
- **Cause:** Once a fifth of the sensors repeated, no repeat was improbable, so the frozen ones stayed voters and witnesses.
- **Fix:** Sensors that used to move, and stop in one round at unlike values, are `stuck` after six repeats, and no witnesses. Stuck suspects outvote nobody. Devices that often repeated before are caught as [two levels](one-makers-devices-open-alerts.md).
- **Cost:** Made-up readings that vary, and then all stay constant at different values, make a district dark.
- **Test:** `test_frozen_devices_do_not_outvote_those_that_see_the_smoke`, and the three after it that name frozen devices.
