# Verdicts weighed slow sensors by how often they sent

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With no fault, a district at 48 µg/m³ was alerted, and one at 60 was `clear`.
- **Cause:** The poll of a span's readings counted readings, not sensors.
- **Fix:** A block stores how many windows each slow reading stands for, and the poll weighs it by that. A gap over
  three times the one before is an outage, and counts no further. The more sensors a poll lacks, the further its bound
  reaches toward the district's own results. In the script the district at 60 now has a warning, and no alert, since 16
  readings do not make it sure.
- **Test:** `tests/alerts/test_fleets.py::test_each_sensor_counts_once_however_often_it_sends`, and
  `tests/alerts/test_fleets.py::test_a_sure_verdict_is_true_whatever_the_cadences_delays_and_deaths`
- **Script:** `mixed-cadence-skews-verdicts.py`
