# A new device's messages vanished once 256 MiB were held

- **Found by:** A model, in a review of the design.
- **How it showed:** With a lowered limit, they neither counted after the edit nor were named.
- **Cause:** No loss was counted for an unlisted device.
- **Fix:** Only the disk limits held messages. Past two million batches, the oldest are exported whole.
- **Test:** `tests/hub/test_holding.py`: `test_with_no_room_the_oldest…`.
