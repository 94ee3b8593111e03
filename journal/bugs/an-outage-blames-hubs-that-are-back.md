# An outage said that no hub reports after the hubs were back

- **Found by:** A model tester.
- **How it showed:** One district's devices were dead, and both hubs were down for 50 s. Long after, the outage still had `hubs_silent`.
- **Cause:** It counted the groups that were back too, by how they had been connected then.
- **Fix:** It goes by the groups that are still silent.
- **Test:** `test_an_outage_no_longer_blames_the_hubs_once_they_are_back`.
