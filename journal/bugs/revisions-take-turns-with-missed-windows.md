# Revisions took turns with the windows that had just been missed

- **Found by:** `vicinal chaos`, in both runs of [seed 13005](../checks/seed-13005.md).
- **How it showed:** After a break, three missed windows were filled in about 3 s apart, and the last after 23 s. Its alerts then rode on a later block, and were 2 s late.
- **Cause:** Late work is done in shifts. A shift builds missed windows for 0.6 s beside four revisions, and ends when all of those have. So on starved cores, each missed window
  waited for four revisions. The records do not show the builds, so that this was their cause is an inference. On the virtual clock, with builds of a second, three windows came 5 s apart.
- **Fix:** While any of the last six windows is missed and can be built, a shift builds only those. They then came 1.2 s apart.
- **Cost:** After a break, late readings of other windows wait for up to six builds.
- **Test:** `tests/replication/test_backlog.py::test_revisions_take_no_turns_between_the_windows_that_were_just_missed`
