# Bounds missed where an outage stayed clean while a pollutant stepped up all around

- **Found by:** The developers, who are models, in the story `stay`.
- **How it showed:** 9 of 200 stories from seed 7000000 missed this way, and the worst held 8% at 0.95. Their steps were of 22 to 112 µg/m³, for which the manual promises bounds that reach a sensor's last level.
- **Cause:** [The room for a step](silent-area-stays-while-the-town-steps.md) had been switched off below a pollutant, because it held back the demo's alert. That left only `intervals.edges`, whose room
  comes and goes as the history's blocks merge. But it was not the step that held the alert back, as `edges` had room for that. It was the sum of every silent sensor's error on top.
- **Fix:** Sensors have the whole room again. A pollutant's district reaches back by the step, without those errors. All 91 such stories that were tried then hold.
- **Cost:** In the demo, the lower end is 56.7 where it was 57.6, and the alert opens in the same window. Three runs of `synth`'s smoke had no alert open in 34.8 of 98 minutes that were truly over. With even the errors left in, it was 36.2.
- **Test:** Seeds 5300038, 6100003, 6100021 and 7000123 of `stay`, in `tests/estimator/test_stories.py`. `tests/live/test_demo.py` guards the alert.
