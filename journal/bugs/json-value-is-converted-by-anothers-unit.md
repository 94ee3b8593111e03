# A JSON value was converted by a unit that was not its own

- **Found by:** A model tester.
- **How it showed:** After the fix for units in other layouts, 21 °C beside a display setting of °F, or `temp_c` beside
  a general unit, was an exact -6.1. Units in parent keys, under `engineeringUnits` and as NGSI codes were still missed.
- **Cause:** Any key with `temp` in it spoke for the temperature, and a stated unit beat the one in a field's name.
- **Fix:** A unit must name the field, or be short for it. One in the field's own path goes first. One whose subject is
  unclear, and that would change the value, makes it refused. A remark beside a known unit is passed over unless it may
  be a factor or a weighting, so `ugm-3 (BAM)` imports again.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_a_value_goes_by_its_own_unit_and_no_others`.
- **Script:** `json_survey.py`.
