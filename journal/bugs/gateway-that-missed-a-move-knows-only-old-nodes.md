# A gateway that was out of touch through a move knew only the old nodes

- **Found by:** A model tester, on unreleased 0.3.1.
- **How it showed:** A one-node site moved while a gateway was cut off. `--hand-over` said that the node could be switched
  off. The gateway then stayed silent, with its backlog.
- **Cause:** A gateway learns of new nodes from old ones, and the command did not look at who had.
- **Fix:** When the last of a gateway's earlier nodes is handed over, the command names it if it is silent. Two remedies
  were run on real processes, and each delivered the whole backlog: leaving that node on, even through a restart, and
  renewing the gateway's bundle.
- **Still open:** If the operator does neither, the gateway keeps its reports and stays silent. No fix is possible there:
  it listens on no port of the site's, every address that it has is dead, and the new ones were chosen after it was last
  heard. Refusing the hand-over would let one dead pole keep a node in service for ever.
- **Test:** `tests/admin/test_stragglers.py`. The open case is
  `test_a_gateway_that_missed_the_move_has_a_node_left_to_call`, an expected failure.
- **Closed:** It is a stated limit, and `tests/admin/test_stragglers.py` asserts it: only a new bundle helps, and
  `--hand-over` names the gateway.
