# The chart took bundles that Helm cannot store

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** A bundle of 641 kB rendered, and its release needed 1,183,000 bytes of a Secret's 1,048,576.
- **Cause:** The chart checked only its own Secret. Helm's record holds the bundle twice, as a file and in the manifest.
- **Fix:** The limit is 375 kB, which fits even if the bundle does not pack at all. Templates have no gzip, so they cannot measure the real size.
- **Not taken:** Putting the bundle in a subchart, whose files Helm is said not to store. That would change every user's commands, and was not tried.
- **Cost:** Bundles from 375 to about 570 kB usually did fit, and now need `plansVolume`.
- **Test:** `tests/deploy/test_chart.py::test_the_largest_bundle_that_it_takes_fits_in_the_secret_in_which_helm_keeps_a_release`
- **Script:** `helm-release-outgrows-its-secret-below-the-charts-limit.py`
