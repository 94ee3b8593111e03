# A crowd made `status` call sound nodes down

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** With 1,500 readers on each node, `status` said "down" 6 times of 20, and as many scrapes failed.
- **Cause:** `/v1/status` and `/metrics` were shed like any read, and `survey` took any 503 for a node that is down.
- **Fix:** When they would be shed, those two draw on a reserve: 16 in progress, and 10 a second for each reader, so that a flood of them cannot take the loop. A node that refuses even so is `overloaded`, and brings no advice to rebuild.
- **Cost:** None measured.
- **Test:** `tests/api/test_service.py::test_a_node_that_sheds_reads_still_gives_its_status_and_metrics`, and `test_status_does_not_call_a_node_down_that_has_no_room_even_for_that`
- **Script:** `crowd-makes-status-call-nodes-down.py`
