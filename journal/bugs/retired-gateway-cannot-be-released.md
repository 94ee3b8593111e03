# A retired gateway's withheld reports could not be released

- **Found by:** A model tester, by reading the code of 0.2.0.
- **How it showed:** `vicinal release` said that the site has no such gateway.
- **Cause:** It looked only in the newest list of sensors.
- **Fix:** A gateway that has a file counts too.
- **Test:** `tests/gateway/test_release_order.py`.
