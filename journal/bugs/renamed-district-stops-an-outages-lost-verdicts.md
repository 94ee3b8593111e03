# A renamed district stopped its outage's lost verdicts

- **Found by:** A model tester.
- **How it showed:** They stayed at 48 s under the old id, however long the new one was undecided.
- **Cause:** They went by the districts that a gateway had when it fell silent.
- **Fix:** They go by the list of each window.
- **Cost:** None.
- **Test:** `tests/outages/test_labels.py::test_an_outages_lost_verdicts_go_on_under_its_districts_new_id`.
- **Script:** `renamed-district-stops-an-outages-lost-verdicts.py`.
