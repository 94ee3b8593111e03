# Corrected hours changed under one version, or had versions that differed by node

- **Found by:** A model tester, on the first fix.
- **How it showed:** An exact hour of tiny values changed at the upgrade. Another had version 183 on two nodes, and 182
  on a replaced one.
- **Cause:** The higher version went by the kind's first range, which a replaced node does not know.
- **Fix:** It goes by the value: an exact period that rounding would spoil has the higher version.
- **Test:** `tests/results/test_rollup.py::test_an_exact_hour_keeps_its_old_bits_or_else_has_a_higher_version`.
- **Expected failure:** That version is one more than its windows' sum:
  `tests/results/test_rollup.py::test_the_version_of_an_exact_hour_of_small_numbers_is_the_sum_of_its_windows`.
- **Scripts:** `hours-change-under-one-version-at-upgrade.py`, `replaced-node-sends-hours-version-back.py`
- **Closed** by the rules in [periods.md](../periods.md). Its tests pass, or went with their rule.
