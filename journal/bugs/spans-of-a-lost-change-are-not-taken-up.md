# Archived spans of a lost change are not taken up (open)

- **Found by:** A model, reading the design.
- **How it showed:** After `apply --accept-loss`, SQL has those spans, the API has only what gateways sent again, and
  `status` names the folders. Nothing is deleted.
- **Cause:** A block names its configuration, and its rows mean nothing without that.
- **Fix:** None. Two were worked through by reading, and not built. Rewriting the blocks for the configuration in force
  needs their gateways, halo, calibrations and rules, and `layouts/` has none of those. A guess would publish values under
  the wrong calibration, and revise them by the wrong neighbours. Keeping the signed chain in the store would undo the loss
  itself, but would show positions, labels and settings to all who may read results, so it needs a key that the site does
  not have. A third way is to serve them as stubs, by the layout in the store, as SQL does. It was not built either: such a block
  cannot be revised, so it would shut out what gateways send again.
- **Tried and failed:** A prototype gave a worker's block the name of a known configuration whose entry in `layouts/` was the same, byte for byte. After a lost renaming of one dead gateway,
  the block then named a healthy one as silent, since it has gateways only by number. Nothing in the store tells that loss from a harmless one, such as a mute's.
  Manifests could name the last change of sensors, which would let nodes take up the harmless ones. That was not built.
- **Test:** `tests/archive/test_take_up.py::test_spans_that_were_built_under_a_lost_change_are_taken_up`, an expected
  failure.
