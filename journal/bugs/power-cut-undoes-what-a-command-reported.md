# A power cut undid what a command had reported as done

- **Found by:** A model tester.
- **How it showed:** It emptied the token that `bundle` had made up, undid `gateway --hold`, and left no file of `export` or `sensors --out`.
- **Cause:** None of those files was synced.
- **Fix:** Each is synced with its folder. An empty token is refused, with the remedy.
- **Cost:** Two syncs for each token, when it is first made.
- **Test:** `tests/gateway/test_power_cuts.py`.
