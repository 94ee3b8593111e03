# A list of places lost its population in silence

- **Found by:** A model tester.
- **How it showed:** A column that was cut to `populatio` gave 0 people.
- **Cause:** Only a sensor list's unused columns were named.
- **Fix:** Those of a list of places are too.
- **Cost:** None.
- **Test:** `tests/recording/test_pipes.py::test_init_reads_a_pipe_and_names_the_places_unused_columns`.
- **Script:** None.
