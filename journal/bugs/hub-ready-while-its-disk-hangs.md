# `/readyz` passed while a hub's disk hung

- **Found by:** A model tester.
- **How it showed:** After 50 s it still gave 200, and no post was answered.
- **Cause:** Nothing looked at the age of the commit under way.
- **Fix:** After 5 s the probe fails, posts get 503, and `status` names the disk.
- **Test:** `tests/hub/test_server.py`: `test_a_hub_whose_commit_hangs…`.
