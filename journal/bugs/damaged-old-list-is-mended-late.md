# A node with a damaged old sensor list refuses its windows until the list's turn comes (open)

- **Found by:** `vicinal chaos`, in [run 45](../checks/healing.md).
- **How it showed:** For two minutes after its start, one node answered 503 `damaged` for old windows. The others served them, and nothing was lost.
- **Cause:** `ConfigRepair` checks eight old configurations a minute, and a read that meets the damage does not tell it. So the wait grows with the number of edits.
- **Fix:** None has been tried. The read process should name the file to the node, as it does a damaged window. Checking every file at a start would miss later damage.
- **Test:** `tests/node/test_config_repair.py::test_damage_to_an_old_list_is_found_within_a_minute`, an expected failure.
