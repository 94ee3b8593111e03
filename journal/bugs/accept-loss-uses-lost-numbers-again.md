# After `apply --accept-loss`, later edits never reached the gateways

- **Found by:** Two model testers.
- **How it showed:** `apply` exited 0, but a gateway dropped every reading of an added sensor as not on its list, even with
  a renewed bundle.
- **Cause:** Gateways compare changes by number and keep the highest, and the chain used the lost numbers again.
- **Fix:** `--accept-loss` gives each lost number an empty edit, and stores the sensor list again in one more. Every release
  of the gateway takes that for newer terms and nodes. The nodes' own note of what was written off is no longer written.
  Comparing digests was not chosen, since it would not have mended gateways of earlier releases.
- **Cost:** An edit for each lost change, and one more copy of the list. The command now needs the registrars that any
  change does. A site that wrote changes off under 0.4.0.dev1 must delete its gateways' `plan.json`.
- **Test:**
  `tests/node/test_start_read.py::test_changes_that_are_written_off_keep_their_numbers_and_gateways_get_higher_ones`.
- **Script:** `accept-loss-keeps-later-edits-from-gateways.py`, `gateway-ignores-edits-after-accept-loss.py`.
