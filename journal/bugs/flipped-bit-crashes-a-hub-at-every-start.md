# One flipped bit in a log's layout stopped a hub at every start

- **Found by:** A model tester.
- **How it showed:** It ended in `UnicodeDecodeError`, or said for ever that its disk failed.
- **Cause:** Every `OperationalError` was taken for a passing fault, and nothing checked the tables' text or the format's number.
- **Fix:** Only listed error codes pass. The layout is compared with a new file's, and the format is also stored under a checksum. A damaged log is set aside, and its sound rows go into a new one.
- **Test:** `tests/hub/test_log.py`: `test_no_flipped_bit_changes_or_hides_anything_unnamed_or_keeps_the_log_shut`.
- **Script:** `flipped-bit-crashes-a-hub-at-every-start.py`.
