# An hour vanished from SQL while the API had it

- **Found by:** A model tester.
- **How it showed:** The tester's script was lost. Three triggers were found from its description, all for an hour that is
  not wholly within one span's published windows: late data in a span that ends early, a load into that span or its
  neighbour, and a replica that had not seen a peer's upload. The first two lasted for `quiet_s`.
- **Cause:** Such an hour is summed only if none of it is waiting, and each of these made windows wait again.
- **Fix:** A span waits only for windows that it has gained. Replicas merge their views. From level 3 the progress also
  keeps which windows have once been free of waiting, so their hour keeps its archived version meanwhile.
- **Cost:** None.
- **Test:** `tests/archive/test_progress.py::test_an_hour_keeps_its_row_while_late_data_or_a_load_waits_to_be_archived` and
  `test_a_replica_that_lags_takes_nothing_out_of_the_progress`.
