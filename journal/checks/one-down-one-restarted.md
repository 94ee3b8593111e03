# One replica down and another restarted

A model that did not write the argument checked it, and found that it stands.

C is down, B has restarted, and A holds version 1. Either nothing else happened, or B and C committed version 2, a reader saw it, and B came
back on an older copy of its disk. The fault model allows one old disk. A and B hold the same bytes in both cases, so whatever serves version 1
in the first sends a reader back in the second. A plan in place of a version gives the case of a power cut in a recut.

Only an agreement made before the restart, that A has every write, would tell the cases apart. It cannot exist when both faults come at once.

So both are limits in `docs/guarantees.md`, and their tests assert the refusal:

- `tests/api/test_degraded.py::test_an_old_result_is_refused_after_a_restart_with_one_node_down`
- `tests/replication/test_reconfiguration.py::test_two_nodes_that_return_from_a_power_cut_in_a_recut_keep_their_fences`
