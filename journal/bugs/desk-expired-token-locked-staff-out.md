# An expired token shut staff out for seven days

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** Behind oauth2-proxy, each visit got 401 on a page with no link.
- **Cause:** The proxy renews a token only with `--cookie-refresh`, which the manual lacked.
- **Fix:** The manual has it, and the page links to a new sign-on.
- **Test:** `tests/desk/test_api.py`
