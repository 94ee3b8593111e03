# While one cell was down, hubs held up a healthy cell's late readings and missed windows

- **Found by:** A tester (a model).
- **How it showed:** With one of two cells silent, 78 of 198 late readings of the other had not counted after 160 s. After a cut of 20 s, the healthy cell's missed windows were still unknown after 150 s.
- **Cause:** A hub kept what it owed by window alone. Every late task waited 5 s for the dead cell, and one queue of failed windows served all cells.
- **Fix:** Each cell has its own queue of failed windows, with its own pace. Late reports are not sent to a node that has answered nothing for 5 s, until it answers one of the hub's regular calls.
  A node gets the watermark once its own cells' reports are stored, and the others' have had 2 s.
- **Cost:** A cell that returns gets its backlog up to 4 s later, or up to 20 s later if a call to it was left hanging and no live report goes there.
- **Test:** `tests/hub/test_agenda.py::test_a_cell_that_is_back_gets_all_it_is_owed_at_once_while_another_has_long_been_down`, and `tests/hub/test_uplink.py::test_a_dead_cell_delays_neither_the_watermark_nor_the_late_reports_of_another`.
