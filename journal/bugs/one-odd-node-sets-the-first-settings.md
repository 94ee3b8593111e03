# One odd node's first settings were recorded against the other two

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** After an upgrade from 0.3.0, a backlog from before the first `apply` stayed partial for good. A
  replaced node had started on a narrower range, and `apply` took that for the site's first.
- **Cause:** Votes that equalled the folder's own guess were left out, though the guess is often the truth.
- **Fix:** Every node that held a cell votes, and the guess only loses a tie. If two nodes of three were replaced under
  0.3.0 their guess stands, as it did then: nothing stored tells it from the truth.
- **Test:** `test_after_an_earlier_releases_apply_most_nodes_give_the_first_settings`
- **Script:** `one-odd-node-sets-the-first-settings.py`
