# A node with a slow clock accepted tokens after their overlap

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With its clock an hour behind, n3 took a reader's and a gateway's ended tokens.
- **Cause:** The overlap went by the machine's clock.
- **Fix:** It goes by the time that the nodes agree on, which the node passes to its read process each second.
- **Test:** `tests/site/test_grants.py::test_an_overlap_ends_by_the_clock_that_the_node_is_given`.
- **Script:** `slow-clock-accepts-ended-token.py`
