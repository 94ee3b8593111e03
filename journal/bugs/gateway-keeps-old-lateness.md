# A gateway kept the old `lateness_days` after `apply`

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It was raised from 35 to 60 days, and a reading of 40 days ago was still dropped.
- **Cause:** Only the gateway's bundle had the setting.
- **Fix:** Each term of the schedule has it, and the gateway goes by the term in force.
- **Test:** `tests/gateway/test_terms.py::test_lateness_comes_from_the_configuration_in_force`.
- **Scripts:** `gateway-keeps-old-lateness.py`, `raised-lateness-does-not-reach-gateways.py`
