# A node that had missed an edit refused a backlog for good

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The cut-off node said `refused` where its peers would have said `stored`.
- **Cause:** It judged the report's age by its own settings, though they might be out of date.
- **Fix:** A refusal that a configuration could overturn becomes `retry`, unless the node has the gateway's
  configuration and has heard a majority of the registrars within 3 s. A gateway offers refused reports again after each
  change.
- **Test:** `test_a_report_is_refused_for_its_age_only_by_a_node_that_lacks_no_configuration`.
- **Script:** `stale-node-refuses-backlog-after-lateness-raised.py`
