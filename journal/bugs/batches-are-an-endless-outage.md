# Devices that upload in batches were an outage that never ended

- **Found by:** A model tester.
- **How it showed:** 60 devices read every 10 s and uploaded every 80 s. An outage stayed open with 20 of them silent.
- **Cause:** A device's pace and last sign of life went by its readings' stamps.
- **Fix:** The screen's memory also keeps when readings arrive. A wait that has come twice is the device's own, for outages and for `dark`.
- **Cost:** After two long outages close together, a third is told later. A device's first two sleeps can still be told as outages.
- **Test:** `test_devices_that_upload_in_batches_are_an_outage_only_once_they_stop` and `test_devices_that_send_in_bursts_and_sleep_are_no_outage`.
