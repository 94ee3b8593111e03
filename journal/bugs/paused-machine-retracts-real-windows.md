# One paused machine made all nodes retract real windows

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a pause of both its clocks, one node took its peers' windows for the future. 17 of 17 exact
  windows became unknown on all three.
- **Cause:** One node decided alone, on gateways' times that it had heard before the pause. Its peers took the
  retraction from its heartbeat.
- **Fix:** A retraction needs a majority's time, and the gateways', heard after the need for it was seen. It also needs
  a step back of the node's own time, which a paused machine never makes.
- **Test:** `tests/replication/test_clock_simulation.py::test_a_passing_error_retracts_nothing`.
- **Script:** `paused-machine-retracts-real-windows.py`
