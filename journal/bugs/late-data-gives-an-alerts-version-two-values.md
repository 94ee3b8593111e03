# Late data gave one version of an alert two lists of suspects

- **Found by:** A model tester, after 0.4.0.dev3.
- **How it showed:** Two nodes gave different `latest.suspects` under one version.
- **Cause:** The suspects came from whichever revision of the block a node had read first.
- **Fix:** They are always those of the first revision, with which the verdict was made.
- **Test:** `tests/api/test_first.py::test_an_open_alert_names_the_same_suspects_on_a_node_that_first_reads_a_revision`.
- **Script:** `late-data-gives-an-alerts-version-two-values.py`
