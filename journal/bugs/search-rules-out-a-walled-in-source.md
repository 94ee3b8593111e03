# The search ruled out a source that stays in its streets

- **Regression of:** 74019d7f, the search. It was never released.
- **Found by:** A model tester.
- **How it showed:** With one or two gateways dead, a loud event that the rim did not hear left districts 27 to 32% coverage at 0.95, and one run 69% at 0.8. So did a flat patch of smoke of half the stated strength. ec1130d2 held.
- **Cause:** A quiet live sensor ruled out a bell's tail, and so its middle. The old formula had slack for that, and an allowance for sound.
- **Fix:** In an outage of up to 34 sensors, a source of full width is also tried whatever the live sensors read: 0.55 of the peak, or all of a loud event.
- **Cost:** Districts with one dead gateway gain nothing from the search.
- **Left:** With four gateways dead, such a source of smoke holds 40% at 0.5, and held 43% on ec1130d2. A source that leaps to its peak as the outage begins also misses, as it did. Both are known issues.
- **Regression of the fix:** Suspects got no such room, so a district of them had a narrower screened bound than if they were silent. `test_hiding_more_of_some_sensors_past_never_narrows_their_bounds` showed it. They now get it too. The scoreboard was not run after that.
- **Test:** `test_bounds_hold_through_a_source_that_is_walled_in_at_a_small_hole`.
