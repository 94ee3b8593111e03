# A stop just after a start lost an added sensor's messages

- **Found by:** A model tester.
- **How it showed:** Twenty results stayed unknown or partial, though their messages had been acknowledged.
- **Cause:** Unknown sensors' messages were not written once any report had been stored, though that receipt might bring
  the very edit. A saved message also lost its time of arrival.
- **Fix:** Only a receipt that leaves no schedule to take up confirms the terms, and a stop always writes. A held
  message keeps its arrival and its clock, and is never shed when it is filed. Messages with unknown fields are saved
  before they are confirmed.
- **Cost:** A second sync for such messages while the nodes are unheard.
- **Test:**
  `tests/gateway/test_edits.py::test_an_added_sensors_messages_outlast_a_crash_just_after_the_nodes_have_answered`.
- **Script:** `second-restart-loses-added-sensors-readings.py`.
