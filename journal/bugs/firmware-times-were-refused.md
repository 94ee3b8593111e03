# Times as consoles and firmware print them were refused

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** `2026-5-1 2:04:05` could not be read, nor the forms of HTTP, JavaScript, C, Go and Java.
- **Cause:** Only ISO 8601 with leading zeros was known.
- **Fix:** Those forms are rewritten as ISO 8601. Forms that are ambiguous, such as 01/05/2026 or a zone called IST, are still refused by name.
- **Test:** `tests/gateway/test_makes.py`
