# A verdict's bound left the kind's range

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Messages gave a lower end of -330 µg/m³.
- **Cause:** Verdicts were not clipped as results are.
- **Fix:** They are.
- **Test:** `tests/alerts/test_fleets.py::test_a_bound_stays_within_the_kinds_range`
- **Script:** `verdict-bound-leaves-the-range.py`
