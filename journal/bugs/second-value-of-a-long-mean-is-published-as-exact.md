# A second value of an hourly mean stayed exact

- **Found by:** A model tester.
- **How it showed:** An hour went from exact at 80 to exact at 20.
- **Cause:** The rule that a long mean lacks no readings also wiped out the doubt of a conflict.
- **Fix:** The doubt is applied last. The error of any conflict is now at least the difference, so the bound reaches the other value.
- **Test:** `tests/hub/test_summary.py`: `test_two_values_of_a_long_mean_are_not_exact`.
- **Script:** `second-value-of-a-long-mean-is-published-as-exact.py`.
