# An added hub counted a keyed post again

- **Found by:** A model tester.
- **How it showed:** A post to an old hub, repeated to one that had just been added, was exact in two windows.
- **Cause:** The old hubs did not know of the new one, and so asked no witnesses. The nodes told the new one that the key was new.
- **Fix:** Hubs tell the nodes their twins. A node witnesses nothing for a hub that has never met a twin which, in the last 15 minutes, did not know of it. Refusing for any twin that it had not met also stopped hubs that are only cut apart.
- **Cost:** Such a hub answers undated posts with a key with 503, until it has met its twins.
- **Test:** `tests/hub/test_nodes.py`: the test of a restarted node's keys.
- **Script:** `added-hub-counts-a-keyed-post-twice.py`.
