# One crackling microphone opened an alert

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Its Leq was 91 dB in a town at 55, and it was never suspect.
- **Cause:** Rules go by the Leq, and the screen saw only the mean.
- **Fix:** Where an Leq is well above its mean, the sensors' Leqs are compared too.
- **Test:** `tests/alerts/test_fleets.py::test_one_crackling_microphone_is_suspect_and_opens_nothing`
- **Script:** `one-crackling-microphone-opens-alert.py`
