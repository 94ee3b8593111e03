# The fixes to the desk, validated hours and corrected air

A model tester who wrote none of them read the fixes since 2aa65bc0, and tried them for about a quarter of an hour. No loss or wrong answer was found.

## What held

- **An upgrade from 2aa65bc0** of the desk, then the clerk, then the one node, then the level: once with a folder as the store, and once with MinIO.
  Mutes, moves and voids worked between the steps, and the day's limit counted the old clerk's mutes.
  A new `export --validated` fails beside the old desk, so the changelog's order matters.
- **24 mutes of one sensor** through 6 kills of the clerk, 3 of the desk and 8 absences of the store. Each absence gave 503.
  All 24 were applied, in order, and the log has each once.
- **11 amendments** got the right answers, among them a gain on decibels, a value out of range, and another district's void and undo.
- **16 uploads to MinIO**, from 0 to 23 MB and under odd names, kept their bytes and content type, and left no draft.
- **`air` and `devices` on 11 made-up towns**, with fog, dead hygrometers, stuck stations, a long gap or repeated rows. In each, `--days 3`
  gave the whole run's rows. In the nine that had bounds in the last five days, they held the truth 100.0% of the time. With all stations stuck, the release's bounds held 44% of the time, and now there are none.
- 11 of the finders' scripts passed again, without their controls.

## Two tests that had failed once

- `test_mistakes_change_nothing`: the rig's three nodes share one thread. If workers start slowly, one missed probe on each node uses up the client's 10 s.
  Workers delayed by 12 s, and a stall of 0.9 s about every 4 s, gave the same message. The tests of open data and validated hours now wait for the first node's
  worker, and their own clients wait for 120 s. The test then passed under the same stalls. No assertion changed, and the commands keep their own timeout.
- `test_release_desk.py`: the output was lost. At that commit it had two mistakes that failed it by themselves, a token's expiry and the day's limit, both mended since.
  By reading, it also deleted the validated files while the desk could be writing them. It now waits for the desk's first round, and stops it before deleting.

## Changed tests

All are as strict as before.

- `test_clerk.py`: `Office` moved unchanged. The test of kills deletes the clerk's copy of the changes for the same reason as the store's, and keeps the decisions.
  The test of a restore still demands 503 as each node's first answer.
- `test_hints.py`: the time in HTTP's form is now readable, which `test_makes.py` checks, and another unreadable form took its place.
- `tests/quality`, `tests/validated` and `made_up.py`: new signatures and new cases only.

## Leads, by reading

- A client's timeout includes its wait for a node that is alive and slow. So after a slow read, one missed probe of 0.4 s on each node ends the read.
  Other tests that use the rig's client with its usual 10 s can fail in this way on overloaded cores.
- If a node is killed while it uploads over 5 MB to the archive, its draft stays until retention deletes the span's folder. Among compacted days, nothing deletes it.
