# One late sensor held back every correction in its cell

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A correction came after 524 s.
- **Cause:** All revised windows formed one run, whose timer each revision reset.
- **Fix:** The settled beginning of a run is reviewed by itself.
- **Test:** `tests/alerts/test_corrections.py::test_late_data_that_keeps_trickling_in_holds_up_no_earlier_spell`
- **Script:** `one-late-sensor-delays-every-correction.py`
