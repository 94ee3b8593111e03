# Copying a bundle over a large sensor list could end a node's process

- **Found by:** A model, reading the code.
- **How it showed:** A process that was using a list of over 4 MB got SIGBUS when the file was cut short.
- **Cause:** The bundle's file was mapped, and a check before each question cannot cover the question itself.
- **Fix:** A node maps a copy, in `lists/` in its data folder. With no room for that, it maps the file as before.
- **Cost:** Disk for one copy of each large list of the bundle that the node opens.
- **Test:** `tests/site/test_sensor_file.py::test_a_node_survives_a_bundle_that_is_copied_over_a_list_in_use`.
