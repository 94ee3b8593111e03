# A node with a damaged old sensor list refused its windows until the list's turn came

- **Found by:** `vicinal chaos`, in [run 45](../checks/healing.md).
- **How it showed:** For two minutes after its start, one node answered 503 `damaged` for old windows. The others served them, and nothing was lost.
- **Cause:** `ConfigRepair` checks eight old configurations a minute, and a read that met the damage did not tell it. So the wait grew with the number of edits.
- **Fix:** Any damage that a read or a worker meets has the node check all its configurations at once. A list that is missing counts as damaged.
  Checking every file at a start would have missed later damage.
- **Cost:** While reads meet damage that cannot be mended, the checks take up to a tenth of a thread.
- **Test:** `tests/node/test_config_repair.py::test_an_old_list_is_mended_as_soon_as_its_damage_is_met`. It replaces an expected failure that looked only at the turns.
