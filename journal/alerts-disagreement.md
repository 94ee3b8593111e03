# When the evidence disagrees, the verdict is undecided

## The problem

A fault and a hazard can give the same readings, and the screen had to guess. When it guessed "fault", smoke read `under`
for minutes. When it guessed "hazard", broken sensors opened alerts. Each change to `buddy.py` traded one mistake for the
other, and 15 test cases were marked as expected failures. Models found all of these.

## The decision

`buddy.py` judges as it did, but its guess no longer decides. The bound reaches each view of the evidence, so a verdict still
follows from `lo` and `hi`.

| Change | What it closes by itself |
|---|---|
| The hazard's side has room for the suspects' readings, summed only on that side, so that dead sensors cancel none | A source at one sensor; heat taken for Fahrenheit |
| They also count by their share of the span's readings | Smoke or heat at the quick sensors of a slow town |
| Results that are over lead a poll that is not | A slow district that read `under` beside its own results |
| Among slow sensors, the bound reaches the newest readings | `under` in a rise among hourly sensors |
| An Leq has room for its oddest sensor | One broken microphone |
| `screening/doubts.py` marks believed readings that can only warn | A lone sensor amid silent ones; quick sensors that break together; bad updates |
| `clear` rests on the test at 99% | An all-clear that a verdict at 95% gave |

A doubt is part of the block's `Standing`, so it outlasts a failover. Its room is the distance from a district's result to
its readings with the doubted ones replaced, which covers their pull on estimates.

### Bad updates

A gateway is in doubt if nine tenths of its sensors, and at least three, leap in one window while those of other gateways
within twice its width stay. The first must be odd or alone, and under four may follow at a time. The doubt ends when the
three nearest sound gateways agree with it.

Minutes of `smoke` or `heat` alerts, summed over districts, in 20-minute replays of 40 synthetic gateways:

| Story | 0.3.3 | Now |
|---|---|---|
| Half the gateways in order, 30 s apart | 20 | 0 |
| Half at random, 10 s apart | 40 | 0 |
| Half at random, 45 s apart, thermometers | 8 | 0 |
| All, 7 s apart | 60 | 0 |
| All, 15 s apart, beginning with a remote gateway that is its own district | 18 | 10, all in that district |
| Real sharp fronts at 2, 5, 12 and 15 m/s | 18, 34, 52, 26 | The same |

### Darkness

A district is also dark when over three quarters of its sensors are overdue, each by its own pace. While its gateway
reports, a sensor may pause for as long as it lately has, or those that send in bursts would be dark for good. A sensor that
was never heard does not open `dark`, but does count against its end, since a replica that has lost its memory knows none.

## Cost

`benchmarks.alerts.levels --seeds 2000-2005`, as missed / false minutes. No run had a false all-clear.

| Case | 0.3.3 | With this alone | With the [wider bounds](../docs/estimator.md) too |
|---|---|---|---|
| Heat | 0 / 13 | 0 / 14 | 0 / 15 |
| Smoke from outside | 8 / 35 | 8 / 35 | 8 / 35 |
| Fires inside | 42 / 0 | 42 / 0 | 42 / 0 |

The added minutes are alerts that stayed open longer. That benchmark has no broken or slow sensors, so it shows the cost and
not the gain. It ran before the last change to the oddest sensor's room.

- In a town whose slow sensors send every ten minutes, smoke warns within a minute. Its alert comes 80 s after their next round.
- A fleet that sends all at once every five or seven minutes clears after its second clean round, and by its third.
- In an outage, a block of 20,000 sensors took 48 ms and not 43, in one run each on a busy machine. Most of that is the
  search for a lone sensor's witnesses.

## What failed

- **Reading `probability` from the widened bound.** A sensor at 900 °C then gave a chance of 50%, which warns. It now leaves
  the suspects out.
- **Adding a doubt's room to the estimator's.** Both reached back to the old level, and a slow town's alert came two minutes later.
- **Doubting all the quick sensors whenever slow ones are set aside** was dropped before it was tried: a few hourly sensors would
  hold back every alert. They are doubted only if the slow ones would have outvoted them.
- **Beginning a doubt only with a suspect gateway, and a leap of a whole margin.** A leap of 7 °C that straddles two windows was
  missed. And one gateway that escaped, because the rest of its neighbour's leap looked like a skirt, was enough for an alert.
- **Calling an end sharp once three quarters of the sensors in reach were heard.** In healing seed 35 a real noise covered one gateway,
  and its skirt lay on a late one, which had 8 of the 12 nearest sensors. It warned, but never opened. The nearest must now be heard too.
- **Room for the oddest sensor by its share of all sensors.** A search over about 200 random towns with one liar found a
  microphone that opened an alert through the estimates of silent ones. It now counts as one of those that are left. The
  search's other finds were microphones 15 dB high, which is about the screen's least margin at their spacing.
- **Telling the operator only to lengthen the average** for hourly sensors. Their alert then opened, but never cleared, as the
  district lacked data between readings. Slow sensors that are on time now lack nothing.

## What stays open

- A front that crosses one row of whole gateways in each window, and leaves the next row untouched, follows the wiring. It
  gets only a warning until sound gateways agree.
- An update cannot be told from air on gateways with under three sensors of a kind, or whose sensors huddle far from others'.
  Nor can the first gateway, if it is remote and the second follows only after its alert has opened.
- A slow sensor at a hot spot warns with each reading, since it looks like the first to meet a hazard.

[A later check](checks/verdicts-and-map.md) added that warning, and the memory of a remote gateway's leap.

## Tests that pinned a dropped rule

All are in `tests/alerts`, unless a path is given. No shared script needed a change.

| Was | Is |
|---|---|
| `test_a_fleet_that_sends_all_at_once_lacks_no_data_and_clears_by_its_second_clean_round` | `..._third_clean_round`, with the same assertions one round later |
| `test_old_readings_do_not_outvote_the_sensors_that_are_heard` | The same name. Never `under` on two gateways either; a warning before the next round, and the alert after it |
| `test_a_loud_sound_at_one_microphone_counts_until_that_is_found_out` | `..._gives_a_warning_and_then_a_notice`, and `test_a_loud_sound_that_two_microphones_hear_opens_an_alert` |
| `test_sensors_that_turn_suspect_during_an_alert_keep_it_open_until_muted` | `test_suspects_that_lift_a_district_over_keep_its_alert_open_until_muted`. An older suspect now holds it too, unless it is too low to matter |
| The history check: an alert is due whenever a district's noise is over | It is due if that holds without the loudest microphone that stood 8 dB apart in the last minute. The warning is due as before, and an all-clear or a correction to `under` is as false as before. `tests/chaos/test_microphones.py` tests that excuse |

These expected failures asked the screen to tell a fault from a hazard:

| Was | Is |
|---|---|
| `test_old_readings_do_not_outvote_a_hazard_over_half_the_town` | The same name: never `under`, told within 160 s, and no suspects after the round |
| `test_the_first_sensors_that_smoke_reaches_are_freed_before_the_slow_ones_send` | `test_smoke_at_the_first_sensors_that_it_reaches_is_told_before_the_slow_ones_send` |
| `test_smoke_is_believed_at_four_quick_sensors_of_which_some_are_broken` | `test_smoke_is_not_under_at_...`, which still wants belief with one or two broken |
| `test_two_quick_sensors_that_break_beside_two_known_suspects_open_nothing` | The same name: never `over` or `opened`, and all are suspect after the round. It passes on 0.3.3 too, unlike those of the next row |
| `test_four_neighbouring_quick_sensors_that_break_at_once_are_suspect` | `..._open_nothing`, and `test_every_quick_sensor_may_break_at_once_and_open_nothing` |
| `test_a_source_that_only_one_sensor_smells_opens_an_alert_if_it_lifts_its_district_over` | `..._is_not_under_if_it_lifts_its_district_over` |
| `tests/screening`: `test_real_heat_of_60_degrees_across_eight_gateways_is_believed` | `test_heat_that_leaps_as_a_change_to_fahrenheit_does_is_not_under_and_opens_nothing` |
| `test_a_lone_thermometer_that_breaks_and_reads_6_degrees_high_is_suspect` | `test_a_thermometer_that_reads_6_degrees_high_amid_silent_ones_opens_nothing_alone` |
| `test_a_few_sensors_that_send_hourly_open_an_alert` | `test_a_rule_that_hourly_sensors_cannot_decide_...`, and `test_with_the_average_that_the_operator_is_told_...` |
| `test_four_gateways_that_fail_alike_open_nothing` | The limit: `test_four_gateways_that_fail_alike_at_once_are_taken_for_the_air`, and `test_a_fault_under_a_third_of_the_kinds_margin_...` |
| `test_a_fire_that_only_silent_sensors_would_see_is_warned_of` | The limit: `..._gets_the_verdicts_of_an_outage_with_no_fire` |
