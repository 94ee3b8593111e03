# After a stall, a hub dropped final means as stamped in the future

- **Found by:** A model tester of the fix for running means, which had caused it. It was never released.
- **How it showed:** The hubs' links to the broker stalled for 9 s. Means that the broker confirmed meanwhile never counted.
- **Cause:** A hub dates a mean that may be running by a publisher's second tick after it. A tick that gets no answer is sent again on a new connection, so the broker got one old tick twice, and its copy passed for the second.
- **Fix:** The second tick must have a higher serial than the first.
- **Test:** `tests/hub/test_values.py`: `test_a_tick_that_waited_in_a_stalled_link_and_is_sent_again_refuses_no_final_mean`.
