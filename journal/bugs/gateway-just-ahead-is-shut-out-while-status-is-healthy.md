# A gateway that was just over 2 s ahead was shut out

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** None of its windows was exact, it withheld nothing, and `status` was healthy.
- **Cause:** Its proof lasted up to 2.5 s, but nodes refused batches from 2 s on.
- **Fix:** Both go by one tolerance.
- **Cost:** None.
- **Test:** `tests/node/test_node.py`
- **Script:** `gateway-just-ahead-is-shut-out-while-status-is-healthy.py`
