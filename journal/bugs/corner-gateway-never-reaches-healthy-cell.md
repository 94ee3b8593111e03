# A gateway in three cells never reached the healthy one

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With two of its cells down, its sensors in the others were exact in 0 of 8 windows.
- **Cause:** A node stopped at the first of its own cells that lacked a majority.
- **Fix:** Each cell's write fails by itself. That came with the handling of batches together, and only the test is new.
- **Test:** `tests/node/test_resends.py::test_a_cell_without_a_majority_fails_only_its_own_write`.
- **Script:** `corner-gateway-never-reaches-healthy-cell.py`
