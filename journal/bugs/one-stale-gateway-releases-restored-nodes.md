# Restored nodes trusted the first gateway that they heard

- **Found by:** A model tester, on the fix for [restored nodes](restored-nodes-publish-without-their-edits.md) in 0.3.2.
- **How it showed:** One gateway of four was off during a calibration. All nodes were restored from before it, on old
  bundles, and that gateway came 20 s before the others. 4 of 4 resent windows were exact without their offset.
- **Cause:** The wait ended 4 s after any gateway was heard, and a gateway that was out of touch knows of no edit.
- **Fix:** A node's word counts 4 s after it has heard most of its cells' gateways, or a minute after the first. A peer
  that was not restored goes by the same rule, since it may have missed the edit too, or have an empty disk.
- **Undone:** At first a restored node needed no gateway once two registrars that did not wait had shown their newest
  configuration. A model tester showed that registrars on empty disks then released a restored cell, which published 17
  exact windows without their offset (`empty-registrars-release-a-restored-cell.py`).
- **What is left:** If no gateway that knows of the edit comes within that minute, or within 4 s of a majority that
  missed it, the nodes publish without it. Such gateways cannot be told from dead ones. Waiting without limit would keep
  a site with most gateways dead from coming back.
- **Cost:** With half of the gateways dead or more, restored nodes wait a minute and not 4 s, unless a peer has run for
  that minute.
- **Test:** `tests/node/test_edit_check.py::test_a_gateway_that_missed_the_edit_does_not_end_the_wait` and the two
  after it, with the expected failure `test_it_waits_for_gateways_that_come_over_a_minute_after_one_that_missed_the_edit`
- **Script:** `one-stale-gateway-releases-restored-nodes.py`, `restored-nodes-trust-the-first-gateway.py`
- **Closed:** No gateway and no timer releases them now, and one empty disk beside a sound peer does not wait for gateways. See
  [the start read](../start-read.md) and `tests/node/test_start_read.py`.
