# After all nodes were restored, new warnings waited behind an hour of repeats

- **Found by:** `vicinal chaos --gateways 800 --seed 9185 --recuts` at `5a9bb99`. A model read its records.
- **How it showed:** After `restore-all`, the webhook got 3,763 repeats beside 336 new messages. One warning came 27.1 s
  after its close, behind 30 repeats for its district, while Alertmanager had it after 10.1 s.
- **Cause:** A backup leaves out the file of what a webhook has accepted, so no node knew. That code is the same in 0.3.2.
- **An attempt that failed:** `442e1fb` kept that file in backups, which cut the repeats of a chaos run from 10,787 to 1. But a
  model tester took a backup during an alert, which then cleared, and restored all nodes in new smoke. The alert went on
  under its old id, its receipt said that the opening had been told, and the webhook was left on `cleared`. An old backup
  also lifted the limit of an hour on repeats. A missing alert is worse than a late one, so it was undone. Keeping only
  the receipts of ended alerts passed the tester's cases as a sketch, and was not built.
- **Related:** That alert's opening is sent again under its old key, so a webhook that drops repeats still misses it.
- **Closed:** With no receipts, [the present goes first](../alert-versions.md#delivery), and an open alert is restated under a new key.
- **Tests:** `tests/alerts/test_delivery.py::test_after_all_nodes_are_restored_a_new_warning_waits_behind_no_repeats`, and `tests/alerts/test_returns.py`
