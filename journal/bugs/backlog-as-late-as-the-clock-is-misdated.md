# A backlog that is late by just the gateway's clock error is misdated

- **Found by:** A model, in the simulation of a gateway's clocks.
- **How it showed:** A gateway was 150 s behind. A sensor with a right clock sent a backlog at its usual pace, 150 s late.
  Once the gateway's clock was set, those readings were published as exact, 150 s after their time.
- **Cause:** They looked prompt by the wrong clock, so the sensor was taken to share it.
- **Fix:** None. The gateway hears just what a live sensor that shares its clock sends.
  [Other rules](../gateway-clocks.md) withheld such sensors' sound readings.
- **Test:** `tests/gateway/test_proof.py::test_a_backlog_that_is_late_by_just_the_clocks_error_is_not_misdated`, an
  expected failure.
- **Closed:** The gateway no longer infers the stamper from a steady delay. The input says it, or the stamp is withheld. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
