# An hour's heat index was weighted by the number of sensors

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** After a district grew from 2 devices to 8, its hour was exact at 37.04 °C, and its windows averaged 35.15 °C.
- **Cause:** Tallies weigh each window by its row's sensors, for derived kinds too.
- **Fix:** Parts of different sizes stay apart until the period is whole, and a derived kind's are then scaled to one size. Scaling each
  part as it is read would round differently on nodes with different caches. A weight of one in new tallies would have let the old part of a
  year outweigh the new.
- **Cost:** It applies to periods with a block of level 3. The running averages of alert rules are summed elsewhere, and were not changed.
- **Test:** `tests/report/test_agreement.py::test_a_derived_hour_is_the_mean_of_its_windows_though_the_district_grew`
- **Script:** `heat-index-hour-is-weighted-by-sensor-count.py`
