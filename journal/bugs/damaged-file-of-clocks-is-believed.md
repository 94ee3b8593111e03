# A gateway believed a damaged file of clocks

- **Found by:** The fuzzer, on 0.3.1.
- **How it showed:** With a digit changed in `clocks.json`, live readings were withheld, or a wrong clock's stamps were
  published. Damage to `stamper.json` let a drifted backlog pass. A file that did not parse was dropped with no word.
- **Cause:** Neither had a checksum, and a checksum alone would only have turned damage into loss.
- **Fix:** Each is kept in two files with checksums, and damage raises a notice. If both are damaged, the gateway starts
  as on a new disk.
- **Cost:** A new format, and two small writes where there was one.
- **Test:** `tests/gateway/test_proof.py::test_no_damage_to_a_file_of_wrong_clocks_lets_their_stamps_pass` and
  `test_no_damage_to_a_file_of_the_stamping_clock_hides_its_drift`. The fuzzer no longer excuses these files.
