# A district's new id hid its open outage, and dropped its labels

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** `district=` with the new id listed nothing, and the labels were gone. After a recut, so was the order of repair.
- **Cause:** The record has the districts of the outage's start, and those ids were looked up in later lists.
- **Fix:** Districts, labels and cells are found by the gateways' ids, in the list of the time in question.
- **Cost:** One cached look-up in the sensor list for each answer that has an outage.
- **Test:** `tests/outages/test_labels.py::test_an_outage_keeps_its_labels_and_its_order_when_its_district_gets_a_new_id`
- **Script:** `renamed-district-strips-an-open-outage.py`
