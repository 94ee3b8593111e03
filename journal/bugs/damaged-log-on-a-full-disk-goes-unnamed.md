# A hub that lost its log on a full disk did not say so

- **Found by:** A model tester of the salvage of damaged logs, which had caused it. It was never released.
- **How it showed:** A lone hub set its damaged log aside while its disk was full. Once there was room it began an empty one, and `status` called the site healthy.
- **Cause:** The loss was named only after the salvage, which the full disk had stopped.
- **Fix:** It is named first. A salvage that fails is still not tried again, and the old log stays in `log.sqlite.damaged`.
- **Test:** `tests/hub/test_log.py`: `test_the_service_names_each_kind_of_damage_and_the_log_then_opens`.
