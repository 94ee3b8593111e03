# A member of many groups could not sign on

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A token with 180 groups got 400.
- **Cause:** aiohttp's limit on a header is 8,190 bytes.
- **Fix:** The desk allows 256 KiB, as the nodes do.
- **Test:** `tests/desk/test_api.py`
