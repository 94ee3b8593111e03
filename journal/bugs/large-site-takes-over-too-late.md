# A large site's takeover could pass the 15 s

- **Found by:** A reviewer (a model), in the replicas' simulation.
- **How it showed:** The first replica's builder hung, the others were crowded, and builds took 1 s. Windows took 14 s in a small site, and 15.5 to 15.9 s in a large one.
- **Cause:** A peer's turn began anew until 12 s after the close, and then lasted for a whole turn. A large site's turns had been raised to as much as 3 s, and nothing added the two up.
- **Fix:** `scheduling/deadlines.py` counts the last three turns back from 15 s, and the waits for reports, hubs, estimates and earlier windows too. A small site's turns are as before.
- **Cost:** A large site's second replica may repeat a build from 11.7 s, and its third from 13.2 s.
- **Test:** `tests/replication/test_deadlines.py`.
