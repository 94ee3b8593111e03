# Thermometers of whole degrees were called stuck

- **Found by:** A model's exam of faulty sensors, on 0.2.0.
- **How it showed:** In steady weather, 67% of their windows were suspect.
- **Cause:** Their runs were judged by the habits of finer sensors.
- **Fix:** A whole or half unit is not stuck while it lies within that unit of its witnesses' range.
- **Test:**
  `tests/screening/test_faults.py::test_a_few_thermometers_of_whole_degrees_are_stuck_only_once_their_neighbours_have_left_them`
- **Script:** `whole-degree-thermometers-called-stuck.py`
