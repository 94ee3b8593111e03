# Deleted windows came back with other values under the same versions

- **Found by:** Two model testers, on 0.2.0.
- **How it showed:** After `lateness_days` was raised, a window that had been exact v1 was unknown v1. After the
  retention was lengthened, a day went from v360 to v225.
- **Cause:** Nothing recorded how far retention had deleted, so deleted windows looked missed, and a cut day looked
  whole.
- **Fix:** Each node notes that floor before it deletes, tells its peers, and keeps it in backups. Nothing is stored,
  voted on or rolled up below it. A floor that lies in the future is dropped, as only wrong clocks can have set it. What
  0.2.0 deleted is known from the first time that this release applies a retention.
- **Tried and failed:** On paper: deriving the floor from the chain of configurations needs no file, but deletes history
  after a retention that was undone before it had acted.
- **Test:** `tests/node/test_retention.py`, and `test_a_period_that_an_earlier_retention_cut_into_is_not_served`.
- **Script:** `longer-lateness-republishes-deleted-windows.py`, `raised-lateness-republishes-deleted-windows.py`,
  `longer-retention-sends-a-days-version-back.py`

Since the floor spreads, a node deletes only while it is sure of the settings: it hears a majority of the registrars,
and before the first `apply` the longest retention among its peers holds.

`raised-lateness-republishes-deleted-windows.py` aged its site by steps of the clock of 50 s, which no longer count as
time that the site has run. So it cannot set itself up. `test_a_window_that_retention_deleted_is_never_published_again`
replaces it, and ages its site by stored history.
