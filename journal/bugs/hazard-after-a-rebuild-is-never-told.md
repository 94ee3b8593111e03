# After a rebuild, a hazard was never sent if the survivor had missed the last all-clear

- **Found by:** A model tester. 4dece0a has it too.
- **How it showed:** An alert cleared while one node was cut off. The other two were lost, the smoke returned, and the cell was rebuilt.
  The old alert was listed as open, and the webhook's last message stayed `cleared`.
- **Cause:** The survivor's receipts said that the opening had been told. Only a restore of all nodes made a sender doubt its receipts.
- **Fix:** Senders go by the site's record of rebuilds. An alert from before one is restated once, when its hazard is likely, and each district gets `restored`,
  which ends what only the lost nodes knew of. Heirs take over what is firing in Alertmanager.
- **Cost:** A hazard that goes on through a rebuild pages again, even if its end was never sent.
- **Test:** `tests/alerts/test_returns.py::test_after_a_rebuild_a_hazard_is_told_although_the_survivor_missed_the_last_all_clear`.
- **Script:** `hazard-after-a-rebuild-is-never-told.py`.
