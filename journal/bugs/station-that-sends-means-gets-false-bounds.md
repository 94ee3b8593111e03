# A station that sent means got bounds that those means contradicted

- **Found by:** A model tester, on 4dece0a.
- **How it showed:** A kerbside station's means of NO₂ were 110 µg/m³. Its windows said 20 to 32, none of 98 bounds held, and its district got a false all-clear.
- **Cause:** A mean is in no window, so the estimator took the station for a sensor that was never heard, and so for a typical one.
- **Fix:** `intervals.stations` keeps how far its means lay from the sensors around. Its bound, its likely range and its district's reach half as far again. The estimate does not move, since means are not screened.
- **Cost:** Width, at such stations and their districts only.
- **Test:** The story `station` in `tests/estimator/test_stories.py`, and `test_knowing_less.py::test_a_stations_means_outlast_a_recut_and_move_no_estimate`.
- **Script:** `station-that-sends-means-gets-false-bounds.py`
