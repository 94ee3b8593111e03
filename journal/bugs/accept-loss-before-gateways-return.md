# `--accept-loss` before gateways return writes nothing off

- **Found by:** A model tester.
- **How it showed:** Nodes and folder were from before edit 3, and no gateway was heard. The next edit took number 3 again,
  and all reports of the gateway that had the lost one were refused.
- **Cause:** `admin/write_off.py` goes only by what gateways have named, and gateways compare only numbers.
- **Fix:** A gateway names its newest change by number and by when it was made. A node whose change of that number was made
  later, or that has a later write-off, answers `forked`. The gateway then keeps its terms but drops their numbers, and its
  file's, so it takes whatever the nodes send. A digest was not chosen, since a node that returns with the lost change would
  turn the gateway back. `--accept-loss` now always stores the list again, which records the decision, and mends gateways of
  earlier releases when it is run again. `--dry-run` says so, and refuses a folder that the real run would.
- **Cost:** Nine bytes in a batch and in a receipt, with their names. Each `--accept-loss` makes an edit.
- **Test:** `tests/gateway/test_lost_change.py`, and
  `tests/node/test_start_read.py::test_a_loss_that_is_accepted_before_any_gateway_is_heard_covers_all_earlier_changes`.
- **Script:** `accept-loss-before-gateways-return.py`.
