# A group could amend another district's hours

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** After a sensor had moved from south to north, north's group replaced its hours in south.
- **Cause:** The right was checked against today's list.
- **Fix:** It is checked against every list of the amendment's hours, through `client/past_lists.py`. So is an undo.
- **Cost:** An amendment asks each cell for the sensor, and needs a node with a majority.
- **Test:** `tests/desk/test_guards.py`
