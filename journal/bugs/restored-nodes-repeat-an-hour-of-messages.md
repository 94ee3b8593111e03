# After all nodes were restored, new warnings waited behind an hour of repeats

- **Found by:** `vicinal chaos --gateways 800 --seed 9185 --recuts` at `5a9bb99`. A model read its records.
- **How it showed:** After `restore-all`, the webhook got 3,763 repeats beside 336 new messages. One warning came 27.1 s
  after its close, behind 30 repeats for its district, while Alertmanager had it after 10.1 s.
- **Cause:** A backup left out the file of what a webhook has accepted, so no node knew. That code is the same in 0.3.2.
- **Fix:** `backup` and `restore` copy that file as it is. The manifest is unchanged and does not list it. A backup
  by 0.3.2 or earlier lacks it, and still gives the repeats. New messages cannot pass them, as a district's must come in order.
- **Test:** `tests/alerts/test_returns.py::test_a_node_restored_from_a_peers_backup_sends_a_webhook_only_what_it_lacks` and
  `tests/alerts/test_delivery.py::test_after_all_nodes_are_restored_a_new_warning_waits_behind_no_repeats`
