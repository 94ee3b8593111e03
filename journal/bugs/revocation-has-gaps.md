# Revocation has gaps

- **Found by:** A model, by argument.
- **How it showed, and what became of each:**

| Gap | State |
|---|---|
| With two copies of the folder, `status` missed an undelivered revocation | [Fixed](revoke-from-older-folder-skips-added-node.md) |
| A wiped node admits a revoked peer that its old bundle names | Impossible to prevent. If it reaches only that peer, it has the files and messages of a site with no revocation, one lost disk and one dead node, which must publish. `status` is unhealthy until the bundles are renewed |
| A revoked node's key can pose as that node to a browser | Impossible for the nodes to prevent. A redirected browser talks only to the thief, whose handshake is the one that was valid before. Only an expiry or the browser's own list could end that, and certificates are promised not to expire. A `reader_certificate` avoids it |
| The authority cannot be rotated | No promise is broken: the fault model has the operator's key safe. Whoever had that key could sign its successor too, so every machine would need a new bundle by hand in any case |

- **Cause:** A revocation binds only those that it reaches.
- **Test:** `tests/node/test_rejoin.py::test_a_revoked_node_stays_out_and_both_sides_say_why` shows the problem that old bundles raise. Another model checked the arguments, and agrees.
