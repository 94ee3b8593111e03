# One burst of slow messages kept both hubs in a loop

- **Found by:** A model tester.
- **How it showed:** After 2,200 messages that cost 20 ms each, no reading counted any more.
- **Cause:** A batch of 2,000 was parsed in one call, which outlasted the broker's keep-alive. So its acknowledgements were lost, and it came again.
- **Fix:** The parser stops at a deadline of 0.1 s, and the rest of the batch waits for the next round. A message of over 16 KiB is parsed in a thread.
- **Test:** `tests/hub/test_inputs.py`: `test_past_its_deadline…`; `tests/hub/test_templates.py`: `test_a_large_message_is_parsed_by_the_worker…`.
- **Cost:** A large message waits a round longer.
