# The fault `second-restarts` stopped the simulation on the oldest release

- **Found by:** A model, in [seed 9104](../checks/eased-checks.md) of the whole simulation.
- **How it showed:** `IndexError: Cannot choose from an empty sequence`.
- **Cause:** The harness took each cell's replicas from the nodes' status, which names none in that release.
- **Fix:** At level 1 it takes them from the plan, since no node can be replaced there.
- **Cost:** None.
- **Test:** `tests/simulation/test_whole.py::test_two_replicas_can_be_struck_on_a_release_whose_status_names_none`.
- **Rerun:** Seed 9104 passes with `--fault restore-all --fault long-outage --fault second-restarts`. The first run's list of faults was not recorded.
