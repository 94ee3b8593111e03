# A node's children imported from the working directory

- **Found by:** A model tester, on 0.2.0, as a lead.
- **How it showed:** A file named like a library, in the folder where the node was started, ran in its workers and read
  process.
- **Cause:** They were started with `python -m`.
- **Fix:** They start with `-P`.
- **Test:** `tests/rpc/test_child.py`.
