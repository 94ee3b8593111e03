# A restart or a change of configuration made slow sensors' gateways silent

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With sensors that send every 110 s, all gateways were listed as silent, and every district was
  `dark`.
- **Cause:** The sensors' cadences were kept only in memory, for one list and table of kinds. Without them a gateway
  sent no empty reports.
- **Fix:** A kind that the gateway lacks no longer starts a new list. The time at which all sensors fall overdue is
  handed to each new list, and kept in `DATA/rhythms`.
- **Test:** `tests/gateway/test_terms.py::test_slow_sensors_stay_in_touch`.
- **Scripts:** `apply-makes-slow-gateways-silent.py`, `restart-makes-slow-gateways-silent.py`
