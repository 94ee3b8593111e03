# A third hub never got what its twin had copied

- **Found by:** A model tester.
- **How it showed:** With two of three hubs cut apart, a post was lost after steps that `/safe-to-stop` allowed.
- **Cause:** A frame had only the sender's own blocks, but moved the cursor past the copied ones too.
- **Fix:** Among three hubs or more, each passes on what it copies, and drops a block that comes round again. Holding the cursor back needed no more traffic, but made cover depend on every pair's link.
- **Cost:** Three hubs send each other twice as much. Two send no more. [Earlier commits](wiped-third-hub-floods-its-twins.md) go only to twins that lack them.
- **Test:** `tests/hub/test_values.py`: `test_a_hub_gets_what_its_twin_copied_from_one_that_is_cut_off_from_it`.
- **Script:** `third-hub-never-gets-what-its-twin-copied.py`.
