# A recut could bring an old retraction to cells that had gone on without it

- **Found by:** A model, while fixing the clocks of 0.2.0.
- **How it showed:** It was not run. Cells that share no node hear nothing of each other's retractions, until a recut
  mixes their nodes.
- **Cause:** A retraction applied to every cell of each node that heard of it, however late.
- **Fix:** It names the cells that it could not reach when it was made, and spares them. One that a majority has had
  outlasts the other nodes' terms.
- **Test:**
  `tests/replication/test_recovery.py::test_a_retraction_that_a_recut_brings_from_other_nodes_spares_the_cell`.
