# Once an MQTT source was removed, the second hub was never safe to stop

- **Found by:** A model tester.
- **How it showed:** One hub was restarted without the source. A minute later, the other's `/safe-to-stop` still gave 503, so the change could not be finished.
- **Cause:** A hub wanted its twin to have heard each of its own inputs.
- **Fix:** The twin's lack of an input may mean that it was removed or just added, so the hub reads its own `inputs.toml` again. An input that both now lack needs no cover.
- **Test:** `test_an_input_that_the_twin_lacks_needs_no_cover_once_it_has_left_inputs_toml`.
- **Cost:** `/safe-to-stop` reads that file each time.
