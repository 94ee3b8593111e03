# The map's past, vital tasks and spells in missed windows

The checker is a model that wrote none of these commits. Its own fixes, in the last table, have had no second reader.

## Changed tests and checkers

| Commit | Change | Verdict |
|---|---|---|
| f0e28e47 | Three tests of "Known then" left `test_outages.py` | Stricter. `test_known.py` compares more panels and the drawn dots, with a late suspect. Its sign for the order of repair is looser (`g2`), but the text must still equal the live one |
| f0e28e47 | An outage that "began later" is opened under "Known now" | Right. "Known then" must not know of it, and has a test of its own |
| f0e28e47 | A spot's words in `test_outages.py` and `test_heat.py` | Right. They follow the rule that the whole bound must support a mild word |
| f0e28e47 | A search for an address takes one more click | As strict. It still reaches the same sensor and labels |
| f0e28e47 | `test_categories.py` reads three fields of a band; `test_views.py` names format 6 | As strict |
| 0a8a8ec6 | `spawn` became `attempt` in `verification/` and two tests of replication | As strict. Those callers take the outcome or expect refusals. The simulations find bugs by the error log, which `attempt` still writes. The chaos client is stricter |
| 0a8a8ec6 | `surviving` logs an `OSError` as a warning | Slightly looser, since the simulations no longer count one there as a bug. It is justified, as a failing disk is no bug |
| 9228986c, a5fa20f6 | Two dials that are meant to fail are attempts; a stand-in gets its missing argument | As strict |
| ed61507c | The fault `back-at-a-close` | An addition. It does not show the bug, as its note says |

## What was tried on real processes

Each case ran once, on sites of four or six gateways, unless a count is given.

| Case | Result |
|---|---|
| "Known then" against what was read live: frames, sensors, a spot and verdicts, with a live and a late suspect | Equal at level 4, when published at 3 and revised at 4, across a recut, after restoring all nodes from one backup, and before a retracted period. Windows that 0.4.0.dev2 revised lack an estimate's neighbours. Retracted windows read as filled in |
| One version on an old and a new node | The same values in every view. Only the late suspects differ, in `view=first` and past verdicts |
| 14 blocks of format 7 in MinIO | The same answers and names while evicted. Those of the 13 windows compared had the same bytes once taken up. `sql` and both releases' `export` work. The old `sql` refuses a site at level 4, and says why |
| Revised blocks of a replayed city of 3,000 sensors, with no suspects | A revision adds 740 bytes to 22,600, where it added 610 to 21,000 |
| Two nodes killed under an open map | It says that it is not live, and keeps the outage "as last seen" |
| A node and an HTTP gateway that can write no file, or open none; killed children; damaged gateway files; a revoked token | No process exited |
| Clocks that start 300 s behind, jump 100 s either way, or lose 70 s unnoticed | Each is named |
| A spell in missed windows: old gateways, an average, two cells, a dead gateway, a node down | The alert opened, but for the finds below. The window that completed the hold came at most 10.9 s after its close |
| The same, with two nodes restarted 5 s before the close and the third down | No alert, and no correction within 32 s. The window that completes the hold was not published in time |

## Found and fixed

| Find | Note |
|---|---|
| No alert for such a spell on windows of 30 s | [Long windows](../bugs/long-windows-are-filled-in-from-the-first-gateway-back.md) |
| "Known then" had missed windows' alerts | [Missed windows](../bugs/known-then-has-the-alerts-of-missed-windows.md) |
| The wait for missed reports could use up a caught-up window's time for estimates | Found by reading. It now gives way to either limit |
| No alert for a spell in a pause that ended 8 or 9.5 s after the close | [A pause](../bugs/spell-in-a-pause-gets-no-alert.md) |
| A test's click on a label failed once, as the page replaced the label | The test now finds and measures it in one step |
