# Half an emoji in an id crashed the gateway

- **Found by:** A model tester.
- **How it showed:** One retained message with `\ud83d` in an unlisted id ended the process at every start.
- **Cause:** JSON allows half a surrogate pair. The name went into a batch's `dropped`, which MessagePack cannot encode.
- **Fix:** The parser replaces such halves, and every notice and loss is made encodable, wherever its text is from.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_half_a_surrogate_pair_stops_no_batch`.
- **Script:** `half-an-emoji-in-an-id-crashes-the-gateway.py`.
