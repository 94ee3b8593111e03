# `status` did not say that a recut dated by a leap needs `apply`

- **Found by:** A model, reading the fix for [recuts in a leap](recut-in-a-leap-holds-up-changes.md) in 0.3.2.
- **How it showed:** After the correction the old cells went on, and nothing said that the recut, which `apply` had
  reported as made, would not begin until its leapt date.
- **Cause:** Only `apply` looked at when a plan was made.
- **Fix:** Nodes warn of it, with the date and the remedy. It is a warning and not a problem, since the site works and
  nodes may be restarted.
- **Test:** `tests/node/test_member.py::test_a_recut_that_a_leap_dated_asks_for_apply`
