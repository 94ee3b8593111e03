# Old hours were relabelled with a kind's new unit

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** An exact hour of 23.7 µg/m³ was served as 23.7 ppb, under the same version.
- **Cause:** A unit could change once the kind's sensors were retired, and hours took the newest unit.
- **Fix:** A kind that any list has used keeps its unit and averaging. Periods take the unit of their own time, for
  sites that have already changed one.
- **Test:** `tests/admin/test_changes.py::test_a_kind_keeps_its_unit_after_its_sensors_are_retired`.
- **Scripts:** `old-hours-get-new-unit.py`, `changed-unit-relabels-old-hours.py`
