# Late reports for windows from before an upgrade missed three fixes

- **Found by:** A model tester, as a lead. It was reproduced on a worker's code, and not on running nodes.
- **How it showed:** In such a window a sensor's former gateway overruled its present one, and an old gateway's ten-minute mean was an exact sample.
  If a recut came before `upgrade --finish`, an ended cell also dropped one of two halves.
- **Cause:** `Remapper` went by the block's level. And a worker reads edits only as far as the next recut, so one with only ended cells never saw the level rise.
- **Fix:** Relaying goes by the site's level, which a worker now reads past recuts. False means are left out at any level, since that changes no format.
- **Cost:** A former gateway's whole report that was taken at level 2 counts as the sensor's own. Its later revision then widens the bound, and does not replace the value.
- **Test:** The last three in `tests/node/test_relayed.py`, and the cases of level 2 in `tests/node/test_remap.py`.
