# Nodes that have all lost their disks can publish without a change until a gateway calls

- **Found by:** A model, by argument.
- **How it showed:** On empty disks, with bundles from before the site's first change, nodes begin after 4 s if no gateway
  has called.
- **Cause:** They then have exactly the files and the messages of a new site.
- **Fix:** None: it is a limit. No rule can tell the two apart, and a new site is promised to begin with any majority and no command.
  [Waiting for a gateway](../start-read.md) was tried, and stops scripts that wait for `/readyz` before they start any.
  Until a gateway calls there are no readings, so those windows are unknown. The first gateway that has reported before
  stops the nodes, and an upgraded one now [names any change](a-restore-loses-a-mute-unnoticed.md), which also covers a lone
  node on an old copy.
- **Test:** `tests/node/test_twin_starts.py` finds the files and messages of the two starts equal. `test_start_read.py` has
  `test_empty_disks_that_took_themselves_for_a_new_site_stop_when_a_gateway_calls_and_get_their_edit`.
- **Why it is impossible:** Take a site that is made, bundled and started. Take another from the same bundles, which ran, was edited, and lost all disks. With no gateway and no command, each node reads the same
  bytes and hears the same peers in both, and only the time differs, which bounds nothing: bundles may be installed a year after they were made. The first is promised to publish. So does the second.
  Another model checked this, and agrees.
