# `status` on an older bundle missed a dead node

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It said `healthy` while a node that had been added since was down.
- **Cause:** It asked only the bundle's nodes, and ignored peers that those could not hear.
- **Fix:** It also asks the nodes that the best informed one names, leaves out those that have gone, and is healthy only
  if all hear their peers.
- **Test:** `tests/client/test_survey.py::test_a_folder_that_lacks_a_node_still_finds_it_down`.
- **Script:** `status-healthy-on-readers-bundle-with-added-node-down.py`
