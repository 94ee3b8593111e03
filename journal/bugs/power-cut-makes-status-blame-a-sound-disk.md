# After a power cut, `status` said to check a sound disk

- **Found by:** A model tester.
- **How it showed:** A hub's and a gateway's memos were called damaged.
- **Cause:** Their copies are not synced, by design, and an empty one passed for damage.
- **Fix:** A blank copy gets a notice that names the power cut, and blames no disk. A first try said nothing, which an existing test rightly refused. If no other file has the record, it still counts as lost.
- **Cost:** None.
- **Test:** `tests/gateway/test_power_cuts.py::test_a_memos_blank_copy_blames_no_disk`.
