# What checks each rule of the protocol that has changed since 0.2.0

Each rule was taken out, and the check beside it then failed. `spin`, `protocol`, `changes` and `clocks` are the models and
the three simulations of `verification/`, whose mutants run with the tests. The other rules lie outside what those
simulate, or need a story that random schedules do not bring about. They were taken out once, by hand.

| Rule | Caught by |
|---|---|
| A ballot that was prepared ahead serves for one value | `protocol` |
| Catching up compares digests of waiting reports | `protocol` |
| A new registrar goes unheard only if the recut was found undecided | `spin`, 151 and 152 |
| A restarted pair keeps its fences | `spin`, 161 and 162 |
| A gateway's word of a newer edit stops no node | `changes` |
| A recut that passes another fences the present cells too | `changes` |
| A plan that a leap dated is left with no window | `changes` |
| Only a leap that was seen is undone at once | `clocks` |
| A retraction needs a majority and fresh evidence | `clocks` |
| One that no majority had is dropped | `clocks` |
| No report is taken just before one | `clocks` |
| It reaches back to the leap's start, and to the gateways' | `clocks`, two mutants |
| It outweighs what it takes back, and a period waits for that | `clocks`, two mutants; `api/test_degraded.py` |
| A return of the clocks restores, even if only the machine or the gateways saw it | `clocks`, three mutants |
| A mistaken restoration is undone | `clocks` |
| A start does not believe the median against an earlier clock | `clocks` |
| A correction by a reboot is measured from the start of its wait | `replication/test_clock_simulation.py` |
| An heir is trusted with no window of its cell before it has caught up, but is from the cell's end | `replication/test_recovery.py` |
| A blank replica stays so through restarts, and so does a restored cell that has ended | `replication/test_recovery.py` |
| After a stall, a window waits for gateways, but not for the last few or past its time | `replication/test_stalls.py` |
| A retraction spares the cells that it could not reach | `replication/test_clock.py` |
| A restart undoes a leap only if the time before it had stood | `replication/test_clock.py` |
| Only gateways that bear a clock out break a tie, and stale ones stop no start | `replication/test_clock.py` |
| Retention counts only time that was run | `replication/test_clock.py` |
| A cell's only replica makes its own retractions | `node/test_timekeeper.py` |
| A node with no window takes any peer's timeline | `node/test_member.py` |
| A restored node waits until it is sure that it lacks no change | `node/test_edit_check.py` |
| A node takes its peers' floor of deleted windows | `node/test_retention.py` |
| A node that may lack a configuration neither refuses a report nor acknowledges an unplaced one | `node/test_ingest_handler.py` |
| It is sure only once it hears a majority of the registrars | `admin/test_apply.py` |
| No change applies from the past | `admin/test_apply.py` |
| A gateway confirms no lone node on an earlier copy of its disk | `node/test_plan_authority.py` |

No Spin model has clocks, or a recut that passes another.
