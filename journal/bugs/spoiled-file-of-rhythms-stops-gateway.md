# A spoiled file of rhythms stopped a gateway at every start

- **Found by:** A model, by fuzzing the gateway's data folder, on 0.3.0. It was not shown on real processes.
- **How it showed:** With a sensor's usual gap zeroed in `DATA/rhythms`, closing a window raised `ZeroDivisionError`, before
  the file was written again. Bytes that read as deeply nested lists raised `RecursionError` at the start.
- **Cause:** The file is a cache with no checksum. The code divided by a saved figure, and expected only `DecodeError`.
- **Fix:** It compares without dividing, and takes either error for a missing file. No single flipped bit had any effect.
- **Test:** `test_a_spoiled_file_of_rhythms_stops_no_gateway`, and the fuzz target `gateway_files`.
