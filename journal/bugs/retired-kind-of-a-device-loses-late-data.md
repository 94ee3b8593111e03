# Retiring one of a device's kinds dropped its readings at once

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Over MQTT and HTTP, 19 of 23 windows from before the retirement lacked their reading.
- **Cause:** The parsers merged two lists into one table of names, in which the newer replaced the device's kinds.
- **Fix:** A name is looked up in the list of the reading's window.
- **Test:** `tests/gateway/test_terms.py::test_a_name_means_what_it_did_in_the_window_of_its_reading`.
- **Script:** `retired-kind-of-a-device-loses-late-data.py`
