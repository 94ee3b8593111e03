# Stamps of a wrong clock were believed after a reboot

- **Found by:** A property test, while fixing the clocks of 0.2.0.
- **How it showed:** With reboots added to the gateway's clock property test, readings that were on their way at a
  reboot were sent 4.4 s from their time.
- **Cause:** The gateway forgot which times an unproved clock had shown when the machine booted.
- **Fix:** `clocks.json` keeps earlier boots' wrong clocks, and is rewritten every ten seconds while a clock is
  known to be wrong.
- **Test:** `tests/gateway/test_clock.py::test_reboots_misdate_and_lose_nothing`.
