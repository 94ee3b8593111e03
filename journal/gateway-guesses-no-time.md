# A gateway guesses no time

This replaces the parts of [gateway-clocks.md](gateway-clocks.md) on working out the stamper, on offline drift and on
shared leaps. The work and its tests are a model's.

## The problem

Release 0.3.3 had four guesses, and each published exact results under a wrong time:

| Guess | What broke it |
|---|---|
| A sensor that stays prompt by a clock shares that clock | A backlog that is late by just the error was moved by 150 s |
| A boot that nothing spoke against was right | Its stamps were published 150 s off |
| A proof lasts through any outage | A drift that ended in a reboot was published up to 17 s off |
| A jump that the nodes shared and retracted was a leap | A wrong step back counted readings twice |

It also deleted undelivered reports past 1 GiB, acknowledged and dropped messages of unknown age, and let
`vicinal release` send what it had measured to be wrong.

## The decision

- **The site names the stamper,** and each window keeps it for each sensor. Messages that are dated by their arrival need no setting.
- **A proof is a bound that decays.** It is the last exchange's interval, plus what the wall clock has gained on the raw one,
  plus 200 ppm. When it passes 2.5 s the clock ends, and an unproved one begins. So a long outage needs no code of its own,
  and `drift.py` is gone.
- **A slew is a series of small jumps.** The clock ends at each second of slew that a crystal cannot explain, so every
  piece has an error that the next proof measures.
- **Only a retraction moves a proved clock's readings.** `leaps.py` and `uptimes.py` are gone.

## Options

| Question | Option | Result |
|---|---|---|
| The default stamper | `"sensor"` | Misdates every reading of a radio daemon on a wrong clock |
| | `"gateway"` | Moves right stamps, which is the first bug above |
| | Neither: place a stamp only if one clock is impossible | **Chosen.** It misdates nothing in 84 random stories. A slow clock's shared stamps, and a fast clock's own stamps once it has run for longer than its error, wait for the operator |
| Where to keep the stamper | A lane of windows for each | Not built. A plain boot would have refiled its backlog, where a proof now only marks it |
| | A byte for each sensor in the window's readings | **Chosen** |
| What counts as a slew | Any change of the monotonic clock against the raw one | Rejected on paper. NTP corrects a crystal of 50 ppm by 13 s in three days, so right stamps would be moved by that |
| | The change beyond 200 ppm, followed by a leaky reference | **Chosen** |
| The middle of a long outage whose end is measured wrong | Interpolate the error | Rejected: it assumes an even rate. 20 hours at 150 ppm send the first and last 3.5 hours, and list the rest as 11 s ahead |
| The same, if its end is measured right | Withhold the middle too, as 200 ppm strictly demands | Rejected: every outage of over 7 hours would need the operator. A clock that is right at both ends, with no step or slew, is believed |
| Telling the nodes of a jump | `gained_s` from 2.5 s | It is zero after a restart, and not zero after one receipt of paused nodes. `Batch.steady` replaced it |

## Wrong first attempts

- **A clock that came back was a new, unproved one.** Live readings in the times that the wrong clock had shown were then
  contested, and needed the operator. A proof now carries over to any later clock for which it still holds.
- **`stamped_by = "gateway"` was taken to settle everything.** It does not say *which* of the gateway's clocks. Over ten of 44
  random stories moved a delayed stamp of the right clock, which the wrong one had shown too. Such stamps are now withheld,
  unless the sensor had nothing on its way when the clock changed.
- **A prompt stamp was believed at once after a reboot,** if the new clock was proved. Of 150 further stories with reboots, four
  had a sensor whose delay matched the last boot's error. The first minute's exception is back.
- **Any contradiction of a proved clock withheld its backlog.** A site that was restarted under another time then needed the
  operator. Only undelivered reports are doubted now, and only if a pause or a slew can explain the error.
- **With all files of clocks damaged,** the new clock was compared with slewed ones as if none had been slewed, and readings
  were 20 s off. It now starts a line of its own.
- **A report that is placed in part** stayed withheld whole, as in 0.3.3, so a release would have counted the moved sensors twice.
  The rest is now spooled again without them.
- **Withheld readings of two clocks shared one period,** where neither could be measured against the other. Live readings
  with the stamps of an earlier, fast boot were then dropped as conflicts. They now get a period of their own.
- **Undated messages that had waited came in one millisecond,** and all but the first were refused as conflicts. Each now
  gets the next millisecond. A clean stop also notes when the broker's queue was last empty, so a quick restart withholds nothing.
- **Withholding a spool of 0.1.0 parted its windows from their late readings,** so only one part counted. Those windows
  are joined again. A trial's window can so reach a site, but only one for which that site has readings of its own.

## What is still believed

- A reading that is on time by a proved clock, from a minute after a wrong clock ended. Otherwise a clock that ran a day
  ahead for an hour would cost an hour of live results the next day.
- A stamp of a boot in which no gateway process ran, since nothing recorded that clock.
- A pause of the machine that no clock counts, under an unproved clock that is then set. It looks like a slow clock.
- A sensor's own stamps still wait while the gateway's clock is unproved, and then follow by themselves. Sending them meanwhile
  needs a clock that is trusted for filing and not for measuring. That was designed and not built, so the tests of an
  always-slow link and of drifting nodes with under three gateways remain expected failures.

## Tests that pinned a dropped rule

All are in `tests/gateway/`. "Declared" means the same story and assertions, with `stamped_by` set.

| Was | Is |
|---|---|
| `test_proof.py`: `…leap_that_the_nodes_shared_get_their_true_time`, `…leaps_or_returns_after_the_nodes_loses_nothing`, `…window_of_the_return_takes_up…` | `test_leaps.py::test_the_readings_of_a_jump_get_their_true_time_once_the_clock_returns` |
| `…shared_leap_get_their_true_time_across_a_reboot`, `…two_leaps_and_a_reboot…`, `…slow_at_every_boot…`, `…step_back_to_a_time_that_the_nodes_never_kept…`, and `test_exactly_once.py::test_all_that_a_retracted_leap_dated…` | `test_leaps.py::test_all_that_a_retracted_boot_dated_gets_its_true_time`, and the next row. No other boot's error is inferred any more |
| `…boot_that_lay_wholly_within_a_shared_leap…` (4 expected failures, and 4 by the nodes' uptime) | `test_leaps.py::…are_kept_and_named` |
| `…still_publish_under_a_leaps_date…`, `…may_have_stored_counts_once`, `…every_node_turned_away…`, `test_exactly_once.py::test_over_a_leap…`, `test_service.py::test_a_report_to_retry_may_have_been_stored…` | `test_leaps.py::test_over_shared_wrong_times_no_reading_counts_twice_or_is_lost`, which also checks for losses and dates |
| `…seem_to_be_of_the_future…` (restoration), `…rightly_dated_reports_are_sent_again…` | `test_leaps.py`: the latter, `…followed_once…` and `…follows_no_retraction` |
| `test_step_back.py`, both | `test_leaps.py::test_no_reading_counts_twice_once_a_wrong_step_back_has_ended` and `…retracted_boot…` |
| `test_core.py::test_windows_that_a_leap_has_filed_take_their_real_readings` | The same name in `test_leaps.py`. After a restart at the jump, up to a minute of live readings is now withheld, not sent |
| `test_gain.py` | `test_proof.py::test_a_clock_is_steady_until_it_is_set_or_slewed…` |
| `…only_the_first_hours_after_a_reboot…` | None: a reboot no longer costs spool |
| `…leaves_the_same_files_as_a_right_clock` | `…proof_lasts_only_while_the_crystal…`, since the files now differ |
| `…no_damage_to_a_file_of_the_stamping_clock…` | `…no_damage_to_the_files_of_clocks_hides_a_drift`, with all copies damaged |
| `…after_it_had_drifted_offline_is_withheld` | The same, and a plain release must now misdate nothing |
| `…boot_with_an_earlier_time…`, `…drifting_clock_loses_its_proof`, `…hides_no_backlog_of_its_time`, `…withholds_nothing_that_sensors_stamped…`, `…are_sent_without_the_operator`; `test_core.py`: `…placed_by_the_monotonic_one`, `…from_before_a_jump_is_never_moved`; `test_clock.py::…lose_nothing_to_a_lasting_error`; `test_service.py::…sent_only_under_the_right_time` | Declared |
| `test_clock.py`'s random stories, which excused unjudged boots | Both with and without the setting, and with no excuse |
| `test_core.py::…stamps_of_an_earlier_wrong_clock…`, which withheld any stamp over 12 hours old | The earlier clock is now in the story |
| `test_spool.py::test_at_its_limit…`, both | `…sheds_acknowledged_reports_and_no_others`, `test_withheld.py::test_a_full_spool…` |
| `test_freshness.py::…delay_is_uneven[125]` | The same name, with `test_withheld.py::test_a_message_of_unknown_age…` |
| `tests/formats`: the drifted backlog, unknown sensors within it, and the spool of 0.1.0 | Each is withheld whole, and then released and checked |
| `test_orders.py::test_after_all_three_nodes_are_restored…`, where restored nodes went on by themselves | The same, with the `vicinal apply` that they now wait for |
| The script `leap-loses-acknowledged-readings.py`, which needs running nodes to follow a leap | `test_leaps.py::test_the_readings_of_a_jump…` |
| The chaos fault `gateway-clocks` | Its gateways are declared |
| The script `second-release-does-nothing-and-reports-success.py` | Its periods were measured wrong, so they need `--shift 0`. `test_orders.py` gives two orders in a row |
