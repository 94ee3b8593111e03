# Microphones that freeze at a low level clear an alert (open)

- **Found by:** A model tester.
- **How it showed:** Sixteen froze at 30 dB in noise of 85, with the town at 58. The all-clear came after 20 s, as on
  4dece0a.
- **Cause:** `screening/dropouts.py` lets sound leap to any level but a dead one's.
- **Fix:** Not made yet. In a trial, sound was excused only within two margins of the town's median. This script and that of
  [the floor](sensors-at-their-floor-never-clear.md) then passed.
- **Cost:** None.
- **Test:** The expected failure in `tests/screening/test_faults.py`.
- **Script:** `frozen-microphones-clear-an-alert.py`.
