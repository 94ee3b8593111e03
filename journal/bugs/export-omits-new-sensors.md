# The export left out new sensors if the first node was cut off

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It exited 0 with no row of a sensor that had been added meanwhile.
- **Cause:** `/v1/cells` answered from the node's own configurations, and the export took its ids from there.
- **Fix:** The node confirms a newest block first, and says in `confirmed` whether it could. If not, the export asks
  another.
- **Test:** `tests/client/test_whole_answers.py::test_an_export_takes_no_list_of_sensors_from_a_node_that_is_cut_off`.
- **Script:** `export-omits-new-sensors.py`
