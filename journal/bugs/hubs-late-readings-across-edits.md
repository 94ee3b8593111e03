# A hub's late readings that spanned several edits never counted

- **Found by:** Two testers (models).
- **How it showed:** After 14 edits, a device posted one reading from the time of each list, and got 202. A minute later most did not count, and the site was healthy.
- **Cause:** A node keeps three past lists, and turns a report away while it loads another. It kept the route for a gateway's next try, but not for a hub's. So each list was displaced before the hub came back to it.
- **Fix:** Gateways' and hubs' reports take one path in `Routes.of`. A late edit's check now also looks a hub's report up under its group, and not under the hub.
  A hub whose window has failed ten times in a row makes the site unhealthy.
- **Cost:** None.
- **Test:** `tests/node/test_routing_table.py::test_a_hubs_reports_under_many_past_lists_are_all_routed_at_their_second_try`, and `tests/hub/test_agenda.py::test_a_window_is_stuck_only_while_it_keeps_failing`.
