# A gateway that reaches only its third node is first estimated

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** In 6 of 6 cuts, its first window was published as an estimate.
- **Cause:** Not traced.
- **Fix:** **Open.** No fix has landed, and it has no test yet.
- **Script:** `gateway-cut-from-two-nodes-is-estimated.py`
