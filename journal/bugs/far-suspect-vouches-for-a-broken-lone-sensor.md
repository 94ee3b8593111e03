# A broken sensor far off vouched for one amid an outage

- **Found by:** A model tester, on 0.3.1 and on the fix for `first-sensor-of-a-fire-in-an-outage-stays-suspect.md`.
- **How it showed:** A lone live sensor read 950 µg/m³ in clean air. Another, 1.3 km away, was broken too, and rightly
  suspect. The lone one was believed, and opened an alert.
- **Cause:** Any one of the twelve nearest live sensors could vouch for it.
- **Fix:** One that has witnesses of its own does not, if it is suspect or stands grossly apart from them.
- **Test:** `tests/alerts/test_fleets.py::test_a_sensor_that_its_own_neighbours_refute_vouches_for_none_amid_silent_ones`
- **Script:** `far-suspect-vouches-for-a-broken-lone-sensor.py`
