# A node that missed an edit gave a returned sensor's old result as the newest

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** A sensor was retired, dropped by a recut and added again while one node was paused. That node answered 200
  with a result a minute old, and a history that lacked two rows.
- **Cause:** The node chose the sensor's cells by its old list. It learned of the edit while it confirmed the read, and went on
  with those cells.
- **Fix:** One check around every route starts a read again if the node took up a configuration meanwhile
  (`api/http/catching_up.py`). An id that has no home in the last plan also has a present cell confirmed, since the nodes of an
  ended cell need not know of the edit.
- **Cost:** A read that an edit overtakes runs twice. A sensor that a recut dropped cannot be read while no present cell has a
  majority.
- **Test:** `tests/api/test_missed_edits.py::test_a_node_that_learns_of_an_edit_during_a_read_answers_as_its_peers_do`.
- **Script:** `paused-node-serves-a-returned-sensors-old-result.py`
