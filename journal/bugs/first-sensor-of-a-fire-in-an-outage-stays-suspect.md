# The first sensor that a fire reached amid silent ones stayed suspect

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** Its live neighbour rose to the same 1,000 µg/m³, and it was left out of the district for the whole fire.
- **Cause:** Amid silent sensors, one that a live witness vouched for got no verdict, and only a verdict frees a suspect.
- **Fix:** It gets a score. A suspect is freed if it comes back, or if a witness that is not suspect rises to meet it. So an
  outage by itself frees nobody, and two suspects cannot vouch for each other.
- **Test:** In `tests/alerts/test_fleets.py`,
  `test_the_first_sensor_of_a_fire_amid_silent_ones_is_freed_when_a_live_one_rises_to_meet_it` and
  `test_suspects_stay_so_when_their_neighbours_fall_silent`
- **Script:** `first-sensor-of-a-fire-in-an-outage-stays-suspect.py`
