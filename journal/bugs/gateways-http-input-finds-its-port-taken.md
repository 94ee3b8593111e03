# A gateway's HTTP input found its port taken

- **Found by:** CI, where `test_http_dates_no_message_by_the_end_of_a_pause` failed once with "address already in use".
- **How it showed:** The gateway could not serve HTTP on its default port, which has the number of its UDP port.
- **Cause:** A gateway's port was checked for UDP only, and could be a port of the site's own nodes. In the tests, each
  worker was meant to choose from every eighth port, but the choice of nodes' ports rebuilt the range without its step. So
  any worker's node could take any other's port. Sites that a test made in another process had no share at all.
  The log does not say who held the port; these are the ways that the code allowed.
- **Fix:** A gateway's port must be free for TCP too, and none of the nodes'. Each worker hands out its own ports in turn,
  also to the `chaos`, `init` and 0.1.0 processes whose sites it runs.
  A model tester then showed the reverse: an added node's link port could be a stopped gateway's. It now avoids those.
- **Test:** `tests/site/test_ports.py`, whose last three tests each fail without their part of the fix, and
  `tests/admin/test_changes.py::test_an_added_nodes_link_port_is_not_that_of_a_stopped_gateway`
