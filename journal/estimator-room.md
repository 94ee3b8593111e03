# Room at every confidence, spacing and pace

**Problem.** The room for an unseen event had exemptions: confidences near 0.5, kinds with no `source`, sensors over 1 km apart, slow
sensors, and outages of over 18 minutes. Each was a way to break the promise with the stated event. Edges had two more: a patch whose
live part was far off, and one that stayed while all around it stepped. Models found these, and a model made the changes.

"Old" is 0.3.3. Runs are of `benchmarks.accuracy.unseen`, and hold if all their estimates do at every confidence from 0.5 to 0.99.
Scores are 95% interval scores, for sensors and then districts.

## What each change gained

| Change | Old | New | Cost |
|---|---|---|---|
| At 0.5, the room is that of 0.8, where it was nil | 117 of 144 usual runs | 144 of 144. As many as before hold for each scope, 123 | Only below 0.8. Blocks store the offsets, so old versions read as they did |
| The plumes' oldest age keeps its odds | 11 of 16 long runs. Three fell short at 0.95, one to 65% | 16 of 16 | 2% of the sensors' score in long calm outages, by an earlier study |
| Sensors far apart count their misses (below) | 14 of 20 sparse runs, the worst at 39% for 0.95 | 60 of 60 | See the real data |
| Slow sensors have room between readings | Misses in the window of the event. All 12 runs of 40 minutes held | The test passes | Sensors' scores in slow towns: smoke 23 to 76, heat 2.6 to 5.4 |
| Room from a span of `source_width_m`, not 500 m | All 16 small runs held | 48 of 48 | With the change for sensors far apart, heat 2.7 to 6.9 and smoke 342 to 411 |
| A default `source` for every kind | NO₂ held 42% | The tests pass, and all 24 runs of `benchmarks.accuracy.kinds` | Not measured |
| The whole rim counts, and staying put after a step | 42% | The tests pass | With all the above, the next table |

On 24 runs of the campaign at 200 gateways (seeds from 431000), scores rose by 0.3% and 0.8%, and by 2% for districts' temperature. Those and 32 runs
at 60 gateways all held, over all estimates from 0.5 up and for each kind and scope. They ran before the changes for slow fleets' districts and for suspects, below.

**Real, sparse networks pay for it.** These are the first 1,400 windows of each recording in `benchmarks.accuracy.real`, on seed 12000.
The whole recordings did not finish on a busy machine.

| Recording | Old | New | Held at 0.95, old and new |
|---|---|---|---|
| `aqi36` | 77, 17.2 | 363, 37.9 | 96.7%, 98.6% |
| `dublin-noise` | 17.1, 8.65 | 32.3, 12.9 | 100%, 100% |
| `intel-lab`, 30 s | 0.649, 0.187 | The same | 99.0%, 99.0% |
| `intel-lab`, 5 minutes | 7.10, 2.64 | 7.39, 2.89 | 100%, 100% |

Beijing's outages silence up to 12 stations. A fire on one of them spoils a twelfth of the sensors' results, and nothing tells which, so each
needs all of it. No fixed bound does better. Giving the room in only some windows would halve the cost and keep the letter of the promise,
but bounds would flicker for no reason that a reader could use. It was not built.

## Sensors far apart

The dense formula, S·exp(−αN/n), is an average. With a source on one sensor, a room of 0.8 S is as useless as none. So where n is under 4, the misses
that a run can afford are counted, k = ⌊αN⌋, and a sensor gets what a source can add to k + 1 sensors around it. From 40 silent sensors
that is nothing, unless some stand close together. α is lower than for dense networks, since a bound at 0.98 is read between those at 0.95 and 0.99.

A radius of half the distance to the kth neighbour is provably enough. By the formula it would give 86 µg/m³ where 2 will do, with 200 silent
and n = 2. We use d²·k/(k + 3), which is exact for a pair, and tends to d² for many.

## Wrong guesses

- **That deleting the exemption for slow sensors was free**, since no test of the alerts broke. A fleet of 128 or 192 sensors that send every 15 minutes
  then had no all-clear within 45 minutes, where it had one in 10 or 15. The districts' exemption came back, and only the sensors' went. Four
  fleets of 12 to 128 sensors now open and clear both smoke and heat alerts within 25 minutes.
- **That a source which live sensors see is no longer unseen.** With four sensors to a gateway, the three that saw it were screened out as suspects, the
  dead gateway's cluster counted as live, and one run held 40%. Using each sensor's own silence did nothing, and neither did its real depth. A suspect
  beside a silent sensor now raises the alarm. In a sparse town the first sensor under a front seemed to be lost the same way, so the hull is drawn one spacing further in.
- **That a late report could be compared with its window's estimate.** That estimate had followed only 1.6 of a step of 15, and held by its bound. Keeping the whole bound
  would have given each late reading of a slow sensor the room for a fire. So a block keeps its window's steps, which are nearly always none.

## Choices against the first plan

- The plan was to heed every live cluster of the cell. Then one fire or front anywhere would widen every outage in the city, at all confidences. A patch that
  reaches into a hole shows on its rim, so the whole rim counts and nothing else. We did not measure the other way. A wholly silent patch that steps by itself is an unseen event, and is covered up to the stated one.
- Staying put is a side only if the *median* cluster moved at once. A front moves them in turn, and would else leave 5 °C in every bound for the rest of the outage.
- A site's own kind gets a default `source`, and need not name one, since released settings with only a unit and a range must go on working.
  0.3.3 stored a zero both for "none named" and for `source = 0`. It now reads as the default, and `sourceless` marks the choice.

## What needed no change

- **Noise.** The misses in [averages](rollups.md) and on [streets](estimator-sensors.md#streets) were measured before the room for a loud event. On 0.3.3, all 12 runs of
  `benchmarks.accuracy.averages` hold, the worst hourly Leq at 97.1% for 0.95. So do all 36 of `benchmarks.accuracy.streets`, old and new.
  In 96 runs with 60-second windows, noise and Leq never fell 2 points short, and the worst held 97.5% at 0.99. One run's districts missed for PM2.5, with 92% of 50 results at 0.95.
- **A front into 60 dark gateways** was once 0.2 points short at 0.99, on a seed that was not kept. Sixteen fresh seeds hold, old and new, so we could not
  reproduce it. Edges now start at twice the usual range when a change is as large as a front, which should help there, and costs 1% to 3% in those runs.

## Tests that were replaced

| Pinned | Now |
|---|---|
| `test_room.py::test_sensors_that_send_hourly_get_no_room_between_their_readings` | `test_sensors_that_send_hourly_get_room_for_one_event_and_little_more`, and `test_the_districts_of_a_slow_fleet_get_no_room_between_its_readings` for the alerts' sake, also after a restart |
| `test_room.py::test_bounds_hold_through_a_source_that_falls_between_slow_sensors_readings`, with 300 µg/m³ on six sensors | The same name, with the stated source on every fourth waiting sensor in turn |
| `test_room.py::test_bounds_hold_through_a_source_that_is_ten_times_stronger`, expected to fail | `test_a_source_is_covered_up_to_the_strength_that_its_kind_states_and_no_further` |
| `test_edges.py::test_an_edge_that_live_clusters_screen_off_does_not_lower_the_bounds`, where all around the hole stepped | The same name and limit, where only the far column steps. Its town of 16, expected to fail, is now a case of `test_after_a_step_all_around_bounds_hold_whether_the_hole_followed_or_stayed` |
| `test_awkward_data.py::test_a_small_network_whose_sensors_take_turns_holds_its_bounds_through_a_rise` | The same limits, without the room, which took its width from under 3 to 4.7. Coverage must now hold without it |
| `test_shared_gap.py`, the case `25-gateway`, expected to fail | `test_a_step_that_no_sensor_anywhere_heard_is_outside_the_bounds_which_are_those_of_a_calm_window` |
| `tests/formats/test_samples.py`, with old kinds' `source` of zero | The same, expecting exactly the three new defaults |
