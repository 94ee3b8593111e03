# An added mirror stayed empty

- **Found by:** A model tester.
- **How it showed:** After 90 s it had none of 20 evicted spans, and `status` was healthy.
- **Cause:** Only the monthly scrub looked at evicted spans.
- **Fix:** At each start, and whenever a store is new, emptied or back, a replica lists every stub's objects in every
  store, and copies what is lacking. `status` is unhealthy meanwhile.
- **Lead, only read:** `status` does not wait for spans that are still on disk, which reach a new mirror once they are quiet. SQL from the mirror alone would fail on them until then, with an error.
- **Cost:** A listing and a manifest for each evicted span and store, in the background, each time.
- **Test:** `tests/archive/test_keeping.py::test_an_added_mirror_is_filled_and_status_tells_of_it_until_then`.
- **Script:** `added-mirror-stays-empty-in-silence.py`.
