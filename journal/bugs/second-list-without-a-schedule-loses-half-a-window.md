# A gateway that took two new lists with no schedule between forgot the first

- **Found by:** A model tester, on 0.3.1, first in a run with random faults.
- **How it showed:** The gateway's file was renewed twice while it heard no node. The open window stayed partial for good,
  though every reading had come.
- **Cause:** Its terms were the nodes' last schedule and the file's own list. The list between was in neither, so the
  half of the window that was spooled under it could not be read back.
- **Fix:** `plan.json` keeps every term that the gateway has used, until the nodes send a newer schedule.
- **Test:** `tests/gateway/test_terms.py::test_a_list_that_came_with_no_schedule_is_not_forgotten_at_the_next`.
- **Script:** `second-list-without-a-schedule-loses-half-a-window.py`
