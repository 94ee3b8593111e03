# A check of the fixes to inputs, the feed, monitoring and the pages

A model tester, who wrote none of the fixes, had about 25 minutes.

## What held

- Five earlier scripts of misread inputs, and that of the feed with the archive's store down, each passed once on real processes.
- The feed, on nodes in one process: 60 random schedules of revisions, filled gaps, unreadable windows and reconnections all ended with every last serial, and none went back.
  With the cursor's guard removed, 3 of 7 failed.
- The parser beside that of 2aa65bc0: of 6,006 spellings of a time, none that was readable changed its value. 63 cases of a make's `fields` and `ignore`, and 144 messages with times, differed as intended, but for those below.
- 61 variants of a changes file went through its reader alone. No number was misread. `Sample.` in `reading_type` makes that column unused, and a heading `GAIN` is refused with advice.

## Finds

- Fixed: [the map's check of devices aborted](../bugs/maps-device-check-aborted-at-exit.md), [writing to a drop folder failed](../bugs/export-to-a-drop-folder-failed.md),
  and [a day with an offset was read as a time](../bugs/day-with-offset-read-as-a-time.md).
- Two changes of behaviour follow from the new rules, and are now in the changelog:
  - With `sensor.community`, `fields = { temperature = { offset = -2 } }` used to read that probe alone. A second probe now counts too, without the offset.
  - A dated message is withheld if it has an old time in a newly read form under a name such as `updated`.

## Changed tests

All are as strict as before.

- `test_hints.py`: an unreadable time that became readable was replaced by one that is still unreadable.
- `test_makes.py` only gained cases. `test_power_cuts.py` now also demands a notice.
- `quality/town.py`, `test_air.py`, `test_devices.py`, `validated/test_amending.py` and `opendata/made_up.py` only follow new signatures.
- Among the new tests, `test_batches.py` dropped `#N/A`, which is refused on purpose, and `web/test_devices.py` expects the same two sentences in the other order.

## Leads

- With a make's format, an entry with no kind under a name that the make never sends, such as `pm25 = { scale = 0.5 }`, does nothing, and nothing says so.
- The map's check runs at the lowest priority, and its browser tests wait 30 s for it. They took about 7 s on busy cores.
- The monitoring rules and a retired kind's last result were only read, and their tests repeated four times. The country's demo was not run.
