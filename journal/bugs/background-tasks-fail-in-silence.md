# Background tasks failed in silence

- **Found by:** A model's design review, at ec1130d2.
- **How it showed:** `Background` dropped any `VicinalError` unlogged, at 47 of its 48 calls. A gateway's HTTP input could stop taking held messages, or a node stop following a peer's changes, with nothing said.
- **Cause:** Being vital was opt-in. Worse, only the gateway's top level ever awaited `crash`, so even a bug in a node's or an input's loop was logged once and the loop was gone.
- **Fix:** `spawn` is vital, and interrupts the body of `async with` as `TaskGroup` does. The node awaits `crash`. A task whose outcome is awaited, or does not matter, is an `attempt`. Loops that must outlive a peer's bad answer use `surviving`, which logs.
- **Not taken:** Making a bug in an `attempt` fatal. A window that breaks the builder would then stop all three replicas in turn, and a full disk fails batches that their callers already answer for. The gateway's top level does not use `async with`, since a failure during its last save must not interrupt that save.
- **Cost:** A node now exits if a worker's keeper or a front end's fails, and its unit restarts it.
- **Test:** `tests/test_aio.py`, `tests/gateway/test_inputs.py::test_a_gateway_stops_when_a_loop_of_its_http_input_fails`, `tests/node/test_upkeep.py::test_a_node_stops_when_the_loop_that_restarts_its_worker_fails`
