# A site that starts during a hazard can tell its alert under two ids

- **Found by:** A model tester, once in about 17 starts, before 0.3.1 rounded the first epoch.
- **How it showed:** The webhook got two openings, and the withdrawal of one. On 0.3.1 it did not recur in six starts.
- **Cause:** Two nodes build the first windows, and neither has the other's block. Each names the alert by its window, rounded
  to the shortest time in which an alert can end. With the default rules, one pair of adjacent windows in seven differs.
- **Why it stays:** A builder with no history cannot tell a first start from lost disks. No function of its window alone is
  the same for all adjacent windows and yet differs for those a minute apart.
- **Attempt that failed:** One first epoch for all. Ids then recurred after a lost disk, in twelve cases of
  `test_no_id_recurs_and_all_that_either_side_told_is_listed_once`. A receiver drops a repeated key, so that loses an alert,
  where this only tells one twice.
- **Closed:** Two ids can still be told, but the twin is [merged with `replaced_by`](../alert-versions.md), and not withdrawn or cancelled.
- **Test:** `tests/alerts/test_gaps.py::test_twins_from_a_sites_first_builders_are_merged_and_neither_is_withdrawn`
