# In the list, an opening can move, and a cleared alert can be open again

- **Found by:** The history check and the simulation, on 0.3.0.
- **How it showed:** `vicinal chaos` seed 9187 moved a provisional opening by 20 s. Of 1,000 seeds of
  `tests/alerts/simulation.py`, three moved an opening by a window, and one listed a cleared alert as open again.
- **Cause:** Windows are decided one by one, and a builder that lacks a block cannot tell whether anyone has seen it.
- **Why no fix is safe:** Take two runs in which the builder of window w + 1 lacks w. In one, w was committed and read just
  before its holder was cut off. In the other, w is decided later. The builder has the same inputs, and readers end up
  with the same blocks. Whichever of the two tellings they prefer, in one run they go back on what was read. Only waiting
  for w avoids that, and w may be undecidable for hours, as after a restart with a node down. An alert has 15 s.
- **Attempts that failed:** Letting a late ending always win never reopens an alert, but was the design of 0.2.0, in which
  3 of 22 fault runs ended a live alert. Waiting 15 s for the earlier window gained nothing on slow disks.
- **Tried on 0.3.1:** In `tests/alerts/test_schedules.py` any builder may lack any block, which is far harsher than a real
  cell. Of seeds 40 to 159, five listed an ended alert as open again, two lost one from the list, and three gave a settled
  opening another time or id, as seed 26 does. Three changes to the merge were built, and none was kept:

  | Change | Result |
  |---|---|
  | A checkpoint that ends an alert is never void | Mends four of the five. But an all-clear that an outage cut short then ends an alert that is still open (`test_a_block_that_an_outage_cut_short_ends_and_dates_back_nothing`), and that takes only one fault |
  | A trigger keeps its own epoch if that is later | Mends seed 26. But seven seeds lose an alert from the list, and not two |
  | Readers call a twin's district unconfirmed until a checkpoint withdraws it | In 26 of 40 seeds, a district was unconfirmed after the faults had ended |

- **What was mended:** The harm to receivers. A warning or an opening has one key, whichever window tells it. If an alert
  goes on although a webhook accepted its end, the opening is sent again.
- **Closed:** The rule of one opening was dropped. [An alert is a versioned record](../alert-versions.md), and an ending waits for the next block.
- **Tests:** `tests/alerts/test_schedules.py`, and those on versions in `tests/alerts/test_forks.py`
