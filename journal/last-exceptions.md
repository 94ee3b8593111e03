# The last known exceptions

After the twelve groups of fixes, the guarantees still listed cases that could give a wrong answer. For each, the question was whether
any node or gateway has evidence of it. A model did this work.

## Gateways

| Case | Decision | Test, in `tests/gateway` |
|---|---|---|
| A restamped copy, across a change of the gateway's list | Fixed. The search for copies now looks into the other list's window | `test_terms.py::…across_a_change_of_the_list` |
| A jump and its return, in a stall | Fails closed. Linux cancels a timer whenever the clock is set, so what waited is withheld | `test_leaps.py::…the_kernel_says_that_the_clock_was_set` |
| The same while the gateway is stopped | A limit. Nothing recorded that clock, and its stamps look like a backlog | `test_leaps.py::…looks_like_a_backlog` |
| A fast sensor's restamped copy | A limit. Its true readings repeat a value within 0.1 s too | `test_revision.py::…taken_for_its_next_reading` |
| A disk that is lost in mid-window | A limit. Reports have no stamps, so adding the parts would count a sender's repeats twice | `test_revision.py::…keeps_its_larger_part…` |
| An undated message behind an unannounced bridge | A limit. The packets are those of a live message | `test_inputs.py::…unannounced_bridge…`, on Mosquitto |

- The kernel's word is tested through a stand-in, since no test may set the machine's clock. The real timer is only shown to be made, and to stay quiet.
- The first try heeded that word after any 2.5 s without a look at the clock. But an idle gateway looks only every 5 s, so each small step
  of a time service would have withheld delayed readings. It now counts only in a stall of over 10 s.
- Refusing all readings from before a new disk was not built. Every new gateway would lose its sensors' backlog.
- `undated = "withhold"` as the default was not taken. Devices that send no time would then never count.

## Alerts

One case is a limit. If both copies of an ending are out of reach, the running nodes see only an outage, and must keep the alert open.
`tests/alerts/test_gaps.py::…every_copy_is_out_of_reach…` shows it.

The rest was sought with `tests/alerts/test_schedules.py` on windows of 120 s, as it is, and changed so that a builder can lack only
the last two windows' blocks. Three causes were fixed:

| Change, each on top of the last | Failed, of seeds 0 to 47 | With little lacking, of seeds 0 to 79 |
|---|---|---|
| None | 20, 32, 38, 40, 47 | Not run |
| A new cell's first checkpoint needs two windows, as any other does. It takes over the gaps that the old cell had yet to look at | 20, 26, 33, 40, 44, 47 | 14 |
| On long windows no block is void, since its endings have been told | 20, 26, 33, 40, 44 | 4 |

The last was the likeliest in practice: one builder that had been away for two windows undid a told all-clear. Without the inherited gaps,
an alert from before a recut was never listed again. The schedules cannot show that gain, as their builders have no disk on which to look into a gap.

**That did not close it.** The plain schedules fail as often as before, on other seeds. With little lacking, one of 80 fails on 10 s windows too.
In those that were traced, several builders in a row go on without a decided block. No rule of merging [can be right there](alerts-state.md#what-cannot-be-had),
and waiting for that block would hold up all-clears for as long as a node is down.

### Closing it

Tracing the failures showed builders that lacked a block for 5 to 20 windows. No wait is needed to rule that out. A reader is shown a block
only once a majority has it, and a proposer needs a majority too. So a proposer that lacks a recent window now asks one peer for it
(`Proposer.learn_before`), and has every block that was shown. In calm times that costs one look at the local serials. Before, only repair in the
background fetched those, which is usually quick but promises nothing.

The schedules on long windows now give a builder what its own cell can confirm, and `tests/replication/test_recovery.py` shows that real
replicas do. They still hide anything of an earlier cell, and any block that is decided but not confirmed. Those on 10 s windows are as harsh as before.

| Change, each on top of the last | Seeds that failed, on 120 s windows |
|---|---|
| None | 7 of 0 to 59 |
| A builder asks a majority | 7 of 0 to 99. I had guessed that this would be enough |
| A new cell's first checkpoint needs every window since the old cells' last. Of two endings of one alert, the later is listed | 2 of 0 to 99 |
| A gap in the districts of only one earlier cell begins an epoch too, so no id is used again | 3 of 0 to 259 |
| With no checkpoint of the old cells, it needs their last 30 windows. The merge takes the later ending too, and a district whose checkpoint cannot be read lists no ending | None of 260 to 359, which were fresh |

The extra call changed the random draws of `test_the_windows_of_a_stall_are_built_in_order`, which then failed. It had passed by luck: without the
call, 6 of its first 25 seeds fail. A window waited only 1 s for the turn of the one before it. With 1.5 s, one of 22 fails, and with 2 s none. The test is unchanged.

Waiting for the old cell's *last* windows then had to go. It broke the test that an all-clear does not wait for a cell that died just before a recut,
and a new cell cannot tell that from one that is cut off. So that case is a limit. Only a hole before the newest inherited block holds up all-clears, for at most 30 windows.
I had called this closed before the whole suite had run, and before [a second reader](checks/changed-tests.md) found seed 1001.

[A second reader](checks/changed-tests.md) fixed two faults in the asking, and found one more failure in 130 fresh seeds, since fixed.

### 400 more seeds

Seeds 3000 to 3050 failed four times. The two that I traced were the limit at a recut, which the schedules reach often. So they gained
`cut_off_for`, and seeds 3000 to 3399 ran with an old cell out of reach for at most two windows. Four failed, each with a block that stayed
decided but unconfirmed for three windows or more, which real repair ends in seconds.

| Seed | Cause | Now |
|---|---|---|
| 3089 | An alert began between two endings of its predecessor, and was taken for one that had ended | It is closed as a twin |
| 3350 | A reader could not read the second of two endings, and a fork led it to the first | A track's walk stops at its first unread window |
| 3129, 3191 | A reader without the checkpoint listed an alert that the checkpoint had gone on without | See [below](#builders-with-disks). Both answers named the district `unavailable`, and hiding such alerts would hide real hazards |

With that wait gone, 3 of the fresh seeds 2000 to 2099 failed. Traced, 2007 and 2075 are that limit. In 2078 twins from two epochs had both been carried into one,
where readers did not look for twins. They now always do. No fresh seeds were run after that, and each fresh hundred has so far shown something.

### Builders with disks

We had concluded from seeds 3129 and 3191 that such an alert gets no ending. That was the schedules' doing: their builders had no disk, so they never
looked into their gaps. With `has_disk`, every alert of both seeds is listed in the end. In 3191 three are absent for two windows, until their block reaches a builder,
and that stays an expected failure. The disks also showed two faults in taking up a gap, each of which ended an alert a second time.

| Seed | Cause | Now |
|---|---|---|
| 3129 | A district left the site and returned, and a gap had an alert from before it left | Only its present tenure counts |
| 33, on 10 s windows | The disk had one earlier cell's block of a window, and lacked the other's, which had the ending | The gap waits for the district's own block |

| Schedules, run before the second fix | Failed | Since |
|---|---|---|
| 3000 to 3119, on 120 s windows with disks | None | |
| 0 to 119, on 10 s windows with disks | 7 | Six pass with that fix. In 64, one block ended an alert and then found its twin in a gap. With no open alert to name, it gave the twin `withdrawn`. It now names the one that it has just ended |
| 1000 to 1149, on 10 s windows without disks | 1 | In 1102 an ended alert was listed as open again. A builder that lacked 15 windows raised it, and the merge left it out. The next checkpoint raised an alert under the same id, and also withdrew that id. It now lets the alert go on. **Open:** in the same answer another alert leaves the list without an ending, as it did before. No block names it, so readers had inferred it, and that checkpoint opened the district's alert under another id. It is an expected failure |
