# A rule never judges a place whose nearest sensor is in a district that lacks the rule's kind

- **Found by:** A model tester.
- **How it showed:** In `place-in-district-without-the-kind-is-never-judged.py`, which passed at 3e6476cb.
- **Cause:** A place had a series only if its district had the rule's kind.
- **Fix:** A watched place has its own verdict (8961c8ad).
- **Test:** None is named for this case. The tests of places' verdicts are in `tests/alerts/test_all_clears.py`.
