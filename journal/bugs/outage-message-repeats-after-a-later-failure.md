# An outage's message came again after a failure some seconds later

- **Found by:** The [check from outside](../checks/from-outside.md), which a model wrote.
- **How it showed:** Seven came again under their keys, after a kill or a pause of two nodes.
- **Cause:** A node asked for its peers' receipts only at its own turn, 6 or 12 s on. If the sender had gone by then, nobody knew.
- **Fix:** It asks every second while it waits. A sender that fails within that second still causes a repeat under the same key. No
  protocol avoids that without risking a lost message, as the webhook's answer and the receipt cannot be one step.
- **Cost:** A few more reads of the outages for each message.
- **Test:** `tests/outages/test_delivery.py::test_a_node_learns_of_a_message_long_before_its_turn_and_so_does_not_repeat_it`.
