# A hub that had missed an edit filed means in the wrong window

- **Found by:** A model tester.
- **How it showed:** After a change from `mean_start` to `mean_end`, each mean was exact in two windows.
- **Cause:** The log kept only the place that the hub's list had given, and the twin trusted that.
- **Fix:** Each block says which lists placed it. Whoever reports it with newer lists works out the device's stamp again, and files it anew. Keeping raw stamps would have delayed each `mean_end` by a window. Holding means while the list is unconfirmed would have missed a change from samples to means.
- **Test:** `tests/hub/test_values.py`: `test_what_a_hub_that_missed_an_edit_has_placed_is_placed_again`.
- **Script:** `hub-that-missed-an-edit-misfiles-means.py`.
