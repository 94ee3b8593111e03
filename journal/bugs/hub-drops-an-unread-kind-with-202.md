# A hub dropped one device's PM2.5 with a 202

- **Found by:** A model tester.
- **How it showed:** A station that sent `pm25_co2` got 422 once, and then 202, while the site was healthy.
- **Cause:** All devices of the same kinds were judged as one, so any other's PM2.5 cleared the name.
- **Fix:** A name is cleared only by the same device's own value of the kind. That holds for other devices only if the name is unlike the kind's.
- **Test:** `tests/hub/test_templates.py`: `test_a_kind_under_an_unread_name…`, `test_devices_that_send_their_kinds_in_turns…`.
- **Cost:** A message that lacks a kind beside a name like that kind's gets no template.
