# One sensor's backlog over MQTT made the others miss their window

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Sensors that were on time were first published as estimates, in four of four windows.
- **Cause:** Up to 64 large messages were parsed in one turn of the event loop, and a report needs several turns.
- **Fix:** One is parsed in a turn, and after a large one the rest of the gateway gets as long.
- **Test:** `tests/gateway/test_inputs.py::test_the_loop_turns_between_any_two_messages`.
- **Script:** `mqtt-backlog-delays-other-sensors.py`
