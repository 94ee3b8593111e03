# A hub that had missed a move confirmed posts and dropped them

- **Found by:** A model tester.
- **How it showed:** 3 of 3 posts got 202, and were neither counted nor kept.
- **Cause:** The list of their window gave the device to a gateway, and such readings were settled with no report.
- **Fix:** A hub with no node in reach answers 503 if its twin has a newer list by which devices have moved. Readings that have no place all the same go to `uncounted.csv`. They do not count, as nodes take no relayed report from a hub.
- **Test:** `tests/hub/test_holding.py`: `test_a_hub_learns_from_its_twin…`, `test_readings_of_a_device_that_the_newer_list_lacks…`.
- **Cost:** That hub refuses all posts until it reaches a node.
