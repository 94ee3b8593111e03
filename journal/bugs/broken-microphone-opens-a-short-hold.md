# A microphone that breaks can open an alert whose hold is under a minute

- **Found by:** A model, on 0.3.0, while mending `one-broken-sensor-opens-alert.md`.
- **How it showed:** One of 16 microphones went from 55 to 80 dB. A rule with a hold of 20 s opened before the screen had
  had its minute. No default rule is for noise.
- **Cause:** Until a sensor is suspect, an Leq's bound leaves no room for its being broken.
- **Why no fix is safe:** For that minute it reads just as a real sound beside one microphone does, for which the alert is
  due. Those are far commoner than faults.
- **Attempts that failed:** With the room, `vicinal chaos` missed an alert for such a sound.
- **Test:** `tests/alerts/test_fleets.py::test_a_microphone_that_breaks_opens_nothing_in_the_minute_before_it_is_found_out`,
  which is expected to fail
- **Closed** ([how](../alerts-disagreement.md))**:** An Leq has the same room as any other kind, so one loud microphone only
  warns. The test passes.
