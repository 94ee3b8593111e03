# A daily rule missed days that were loaded just before a recut

- **Found by:** The model that [fixed its other half](../archive.md), in 2b83bab2.
- **How it showed:** Those days stayed unknown to a new cell on other nodes, so an alert could stay open.
- **Cause:** The new cell took every older span for one that the old cell had read.
- **Fix:** It is handed every span that no block vouches for (24038b5e), and a span is done only once its hours have been read.
- **Test:** `tests/alerts/test_worker.py::test_a_night_loaded_into_an_earlier_cell_on_other_nodes_counts_for_daily_rules_alone`. It has not been tried on real processes.
