# History that was loaded month by month had holes

- **Found by:** A model tester.
- **How it showed:** The tester's script was lost. Two holes were found from its description. With slow sensors, the windows
  between one month's last reading and the next one's first were never published. With `window_days`, a span that two months
  share expired after the first, and the second's part was left out as deleted, which is up to 15 days on hourly windows.
- **Cause:** A load covered only its first to its last reading. An expired span took no more blocks.
- **Fix:** A load also publishes the windows that part it from published ones, if they are no more than its own longest
  pause. They have no readings. An expired span takes windows around and between those that it has, and the archiver joins
  their tallies to the stored ones, to the same bits as one load gives. Keeping every unfilled span's windows was not
  chosen, since `window_days` would then never delete them.
- **Cost:** One more pass over the recording. The second part needs level 3, and that span's hours get 503 until it is
  written again, a few minutes after the load.
- **Test:** `tests/archive/test_loads.py::test_recordings_that_share_a_span_give_its_hours_though_it_expired_between_them`
  and `test_the_usual_pause_between_two_recordings_is_filled_in`. `test_live.py` expected the refusal, and now expects the
  longer hour.
