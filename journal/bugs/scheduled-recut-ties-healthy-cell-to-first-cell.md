# A scheduled recut tied a healthy cell's gateways to the first cell

- **Found by:** A model tester, on 0.3.3.
- **How it showed:** With a recut scheduled, another rack's failure made a healthy cell publish unknown, and miss an alert.
- **Cause:** Until the plan began, gateways were given the first cell's nodes beside their future ones, and not their own.
- **Fix:** They keep the nodes of their own present cells.
- **Test:** `tests/site/test_chain.py`
- **Script:** `scheduled-recut-ties-healthy-cell-to-first-cell.py`
