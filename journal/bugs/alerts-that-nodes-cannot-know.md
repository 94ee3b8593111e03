# No fix possible: alerts whose newest block is out of reach

- **Found by:** The check from outside, chaos seed 12704, and alert schedules 2007 and 2075. A model went through each again.
- **Cause, of all:** The nodes that run hold just what they would after a plain outage. Any answer is thus wrong in one of the two
  histories, so they keep the hazard in view and say that they are unsure.

| How it shows | What the nodes do | Why the alternative is worse |
|---|---|---|
| A cell with no majority lists an ended alert as open, or an old version | They mark it `unconfirmed`, and the district `unavailable` | A refusal would hide every open hazard of that cell, and it can never give `clear: true` |
| One holder of an ending is down, and the other loses its disk. The alert is open again, and a new spell is not sent until the first returns | `unconfirmed` and `incomplete` until the gap is searched | Restating or renaming alerts after each gap would page again in every outage |
| The same for a warning, whose successor then [comes late](warning-split-by-a-filled-gap-is-late.md) | The receiver holds the first warning meanwhile | The same |
| An old cell is cut off at a recut, so an alert is replaced or, [after 30 windows](new-cell-ends-an-alert-again.md), ends twice | `unconfirmed` and `incomplete` until its blocks come | Waiting for a cell that may be dead would stop every all-clear |
| Two builders that lack each other's blocks raise one hazard under two ids, or in two windows | `provisional`, and then `replaced_by` or a higher version | To agree first, a live window would have to wait for an undecided one |
| With two nodes dead, an Alertmanager that restarts has no open alerts | The watchdog stops | Posting the last block [fired resolved alerts again](returning-node-fires-a-resolved-alert-again.md), and a lone node cannot tell dead peers from a cut |

- **Tests:** In `tests/alerts/test_gaps.py`, `test_an_ending_whose_every_copy_is_out_of_reach_is_undone_until_one_returns`,
  `test_an_alert_is_unconfirmed_while_a_new_cell_lacks_the_old_ones_last_blocks` and `test_twins_from_a_sites_first_builders_are_merged_and_neither_is_withdrawn`.

The twins of the second and fourth rows are in [the list of limits](../checks/limits-alerts.md). The last row is a delay, and keeps its expected failure:
`test_returns.py::test_a_node_whose_peers_are_dead_posts_an_open_alert_again_for_an_alertmanager_that_restarts`.

Asking Alertmanager does not help the last. It has forgotten the resolution too, and peers that died after sending it post no watchdog.
