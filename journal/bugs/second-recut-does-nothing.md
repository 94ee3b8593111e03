# `apply --recut` does nothing if the last change was the same recut

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** It printed "Nothing to change". The manual said that `--recut` always makes a recut.
- **Cause:** An interrupted `apply` must be safe to repeat, so a recut that would give the newest plan again is not made.
- **Fix:** None in the code: that plan has the cells that were asked for. The manual now says so.
