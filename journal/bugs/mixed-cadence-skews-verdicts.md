# Verdicts weighed slow sensors by how often they sent

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With no fault, a district at 48 µg/m³ was alerted, and one at 60 was `clear`.
- **Cause:** The poll of a span's readings counted readings, not sensors.
- **Fix:** A block stores how many windows each slow reading stands for, and the poll weighs it by that. A gap over
  three times the one before is an outage, and counts no further. The more sensors a poll lacks, the further its bound
  reaches toward the district's own results. In 0.3.0 the district at 60 then had only a warning, since the
  poll's bound was always 5 µg/m³ wide on that side. It now reaches no further than the results' own, plus the distance
  between the two means.
- **Test:** `tests/alerts/test_fleets.py::test_each_sensor_counts_once_however_often_it_sends`, and
  `tests/alerts/test_fleets.py::test_a_sure_verdict_is_true_whatever_the_cadences_delays_and_deaths`
- **Script:** `mixed-cadence-skews-verdicts.py`
