# Bounds stayed narrow while the rim showed a fire of over the stated strength

- **Found by:** A model, in two runs of one recording on 4dece0a.
- **How it showed:** Live sensors read up to 440 µg/m³ around a hole of 840. A district at 95 to 100 had an upper bound of 33 to 41.
- **Cause:** The room was capped at the stated strength, whatever the rim read.
- **Fix:** `plume.excess` finds such a rise on a hole's rim, and the whole hole gets room for a source of up to five times that.
  The first version also took two sensors stuck at 999 for a fire, and thermometers in the sun, which doubled the score on `intel-lab`.
  Two that read alike now need a skirt of raised neighbours, and a rise counts only beyond what that sensor did before the outage.
  Asking for a skirt in every case missed the tip of a real plume for a minute (story 5200021).
- **Cost:** Such a hole's districts are undecided until the rim falls again.
- **Test:** The story `blaze` in `tests/estimator/test_stories.py`, and the two tests of the rim in `test_knowing_less.py`.
