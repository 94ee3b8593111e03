# Once hubs were added, no other copy of the folder could edit sensors

- **Found by:** A model tester.
- **How it showed:** `apply` said that the devices needed hubs, and that advice added hubs which did not exist.
- **Cause:** Only `site.toml` was asked whether the site has hubs.
- **Fix:** The credentials are asked too. What needs the hubs' addresses is refused until `site.toml` has them all.
- **Test:** `tests/site/test_groups.py`: `test_a_folder_that_knows_hubs_only…`.
