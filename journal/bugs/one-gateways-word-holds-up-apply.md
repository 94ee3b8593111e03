# One gateway's unsigned word held up `apply`, and stopped a one-node site

- **Found by:** A model tester.
- **How it showed:** One batch that named change 99 did both, until its token was revoked.
- **Cause:** Gateways are the last witnesses of a change that all nodes have lost, and they had no proof of it.
- **Fix:** After a change, a receipt carries the authority's signature of it. The gateway keeps that in `plan.json`, and shows it after a start, a failed request or
  a receipt that lacks the change. At level 3, one gateway's word counts only with that signature, or if the node's own disk is empty or restored, or if the site has no other gateway.
  Two gateways' word counts as before, so those of earlier releases still guard a copied disk. A gateway that names a missing change does not end a lone node's wait at its start.
  `status` still names every claim.
- **Second fix:** A model tester found that a gateway which knew of the change only by a renewed bundle was no longer believed (`gateway-with-a-renewed-bundle-is-not-believed.py`).
  Its bundle now has the signature too.
- **Cost:** About 130 bytes in those requests. On plain copies of all disks, a change that only one old gateway knows of, or a step of the nodes' own that only one gateway does,
  now makes `status` unhealthy and stops nothing.
- **Test:** `tests/node/test_start_read.py::test_one_gateways_made_up_change_stops_no_node_and_holds_up_no_edit`, and the test after it.
