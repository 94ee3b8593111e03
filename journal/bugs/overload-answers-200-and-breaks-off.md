# Past 128 MiB being sent, a node answered 200 and hung up

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 16 of 30 slow readers got a length and no body.
- **Cause:** The status was sent before the limit was checked.
- **Fix:** The limit comes first, and gives 503.
- **Test:** `tests/api/test_manual.py::test_an_answer_that_there_is_no_room_to_send_is_refused_before_it_begins`.
- **Script:** `overload-answers-200-and-breaks-off.py`
