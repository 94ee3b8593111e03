# The new commands and routes, tried as a user

By a model tester who wrote none of them, in 45 minutes on commits from 0f257494 to 690f7797. The sites came from `vicinal init`, with 144 sensors
of four kinds on six gateways. Ids and labels had spaces, slashes, leading zeros, `=` and formulas.

| Site | What was tried | Result |
|---|---|---|
| None | 29 replays with places, likely ranges and repairs; 35 runs of `init` with zones, spares, labels and places; 17 `[archive]` tables | Two findings, below. Other mistakes were named |
| Three cells, three nodes and a spare | 39 calls of the client, and `load`. With a node dead: `status`, `upgrade`, `whatif`, `report`, `sql`, `export`, and changes of places and labels, also labels named like other columns | As documented. The spare took over after the default delay. A column that was no label appeared in no answer or file |
| One node, 1 s windows | `up`, places, what-if, an archive and SQL | As documented |
| Hourly windows, MinIO | 20 days loaded, with `hot_days = 1` and `window_days = 5`. Then, with a node dead, loaded again, exported and reported in three zones | Hours, days and months were unchanged, likely ranges too. The second load brought no deleted window back |
| Six nodes in three zones | A node killed without its children and started at once, four times. Then two replicas of one cell killed | It started each time. `partial=true` named the district on seven routes. `load` and `report` refused, naming the cell |
| `vicinal bench`, 12 gateways of 8 sensors | `--fault zone` and `--fault reconnect` | Both passed |

About 12,000 requests were drawn at random from `/openapi.json`, with sound and unsound parameters, over those four sites. None got a 500, and no log had a
traceback. Every likely range in JSON lay within its bound. This checks the form of answers; [the check from outside](from-outside.md) compares them with the truth.

| Finding | State |
|---|---|
| `replay --repairs` could overwrite the file given to `--places` | Fixed, with a test |
| A huge `--replace-after` ended in a traceback | The same |
| `vicinal sql` took a query that began with a comment for an option, and accepted an empty one | Fixed by its author, and not tried again |
| A history that starts before `window_days` has an empty first page, with a `next` | Left |
| `vicinal load` took 143 s for 720 windows in three cells, on busy cores | Left |

`retention_days` with an archive was not seen to work: the edit would have applied only after the run.
