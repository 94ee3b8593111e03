# Restored nodes trusted the first gateway that they heard (partly open)

- **Found by:** A model tester, on the fix for [restored nodes](restored-nodes-publish-without-their-edits.md) in 0.3.2.
- **How it showed:** One gateway of four was off during a calibration. All nodes were restored from before it, on old
  bundles, and that gateway came 20 s before the others. 4 of 4 resent windows were exact without their offset.
- **Cause:** The wait ended 4 s after any gateway was heard, and a gateway that was out of touch knows of no edit.
- **Fix:** A node's word counts 4 s after it has heard most of its cells' gateways, or a minute after the first. A peer
  that was not restored goes by the same rule, since it may have missed the edit too, or have an empty disk. A node that
  works hears only its share of the gateways, so a single restored node would then have waited. It now needs no
  gateway at all once two registrars that do not wait have shown their newest configuration.
- **What is left:** If no gateway that knows of the edit comes within that minute, or within 4 s of a majority that
  missed it, the nodes publish without it. Such gateways cannot be told from dead ones. Waiting without limit would keep
  a site with most gateways dead from coming back.
- **Cost:** With half of the gateways dead or more, restored nodes wait a minute and not 4 s, unless two registrars were
  not restored or a peer has run for that minute. Peers' news has one more field.
- **Test:** `tests/node/test_edit_check.py::test_a_gateway_that_missed_the_edit_does_not_end_the_wait` and the three
  after it, with the expected failure `test_it_waits_for_gateways_that_come_over_a_minute_after_one_that_missed_the_edit`
- **Script:** `one-stale-gateway-releases-restored-nodes.py`, `restored-nodes-trust-the-first-gateway.py`
