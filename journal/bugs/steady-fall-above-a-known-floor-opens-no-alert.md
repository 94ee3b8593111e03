# A real, steady fall opened no `below` alert once the sensors had rested lower

- **Found by:** A model tester, who gave the same reports to this tree and to ec1130d2.
- **Regression of:** 5e37c331, which took a standstill far above a sensor's known floor for a fault, as "no fog reads so". It was never released.
- **How it showed:** Sensors that read in tens had once rested at 50. A calm fall from 900 to 300 then opened no alert in 60 windows. Nor did one that stood at 300 and went on to 50. ec1130d2 opened both in the fifth window.
- **Cause:** A calm hazard on coarse sensors sends the same reports as frozen ones, at any level.
- **Fix:** 5e37c331's rule is removed. So sensors that freeze under the threshold open the alert again, and that limit now has its twin above the floor too.
- **Tests:** `tests/screening/test_frozen.py::test_sensors_that_freeze_above_their_floor_send_the_same_reports_as_calm_fog_that_must_open_an_alert`, and the next.
