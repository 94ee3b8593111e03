# An interrupted `apply --add-hub` left the hub without files

- **Found by:** A model tester.
- **How it showed:** The second run exited 0, and `bundle` found no such hub.
- **Cause:** Only a hub that had never had a grant got credentials.
- **Fix:** An added hub that lacks its file gets them again.
- **Test:** `tests/site/test_groups.py`: `test_adding_a_hub_can_be_repeated…`.
