# One broken device opened an alert while the rest of its district was silent

- **Found by:** A model tester.
- **How it showed:** In a sparse network, three of a district's four devices were silent, and the fourth read 1,000 µg/m³. An alert opened.
- **Cause:** The room for an odd sensor was its distance from its district's other readings, and there were none.
- **Fix:** Such a sensor is doubted against its witnesses in other districts.
- **Test:** `test_one_broken_device_opens_no_alert_while_its_districts_others_are_silent`.
