# The checker took a heat index's new version for idle

- **Found by:** The whole simulation, seed 402118.
- **How it showed:** A district's heat index and humidex went from version 1 to 2, and were `unknown` with the same share heard in both.
- **Cause:** In the record, that window's humidity was `overloaded` and then got its first estimate, while the temperature stayed unknown. `docs/heat.md` promises a new version whenever a source has one. So the checker was wrong.
- **Fix:** It allows one such version, with the same share heard, and only if it saw that district's own source get its first estimate in that window.
- **Cost:** None.
- **Tests:** `tests/chaos/test_derived_versions.py`, which has four cases that must still fail.
