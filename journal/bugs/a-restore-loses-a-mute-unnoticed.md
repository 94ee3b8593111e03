# A restore could lose a confirmed mute or rule with no sign

- **Found by:** A model, from what [an earlier fix](old-copy-forks-the-chain-after-a-restore.md) left open.
- **How it showed:** With the nodes and the operator's folder all from old copies, `apply` went on, and gave the lost
  change's number to another.
- **Cause:** Gateways are the only witnesses left, and named only the changes that concern them.
- **Fix:** A gateway keeps the highest number that any receipt has given, and names it in each batch. `apply` then refuses
  the folder until `--accept-loss`. A change that no gateway had a receipt after, or that only gateways of earlier releases
  saw, still has no witness.
- **Cost:** About ten bytes a batch, and format 4 of a gateway's `plan.json`, which is written once for each change.
- **Test:** `tests/node/test_start_read.py::test_a_lost_mute_is_noticed_though_it_concerns_no_gateway`, and
  `tests/gateway/test_service.py::test_it_names_the_newest_change_that_it_has_heard_of_even_after_a_restart`.
