# What an hour or a day states

## The problem

Periods are computed when they are read, from tallies of their windows. Two wrong answers came of that.

- A tally holds only the windows that have its row. The others were all taken for gaps, so the `sum` of a sensor that was
  added, moved or retired within the hour was up to a third too large, and its bound missed the truth.
- A period's version was the sum of its windows' versions. So any change to the arithmetic gave an old version a new value.

## Sums

| Option | Result |
|---|---|
| Count the windows that the cell published, and take those without the row off the period | Right sums, but it needed those windows in the version too, and a retraction then lowered it from 360 to 331. Undone in 0.3.3 |
| Count from the configurations | A node that has not heard of an edit gives another value under the same version |
| **Add only the windows that have the row, and let the bound reach to the filled-in sum** | Chosen. It needs nothing but the tally, so it cannot differ between nodes |

The tally cannot tell a window that is still to be published from one in which the sensor did not exist. The bound covers both,
where it used to guess.

A first draft scaled the average's bound by the readings held. That is up to a quarter too narrow for the lasting error of the
windows that are there, since the average spreads it over the whole period. So `Tally.sums` rolls the tally a second time, over
its own windows, and takes the wider ends. Only reads that ask for `sum` pay for that.

## Versions

A period's version is now the sum of its windows' versions plus 2^40 times `rollup.FORMULA`. It stays exact in JSON up to formula
8,000. The NowCast adds the offset once. The "one higher" version of exact hours of tiny values is gone.

The rounding to 2^-24 could have gone too. It stays, so that every stored average keeps its bits.

## Hours of a zone

Hours began on UTC hours whatever `tz` said. They now begin when the local clock shows a full hour. The cache already keeps half
hours. A zone at 45 minutes is read from blocks, which is slower. On Lord Howe Island one hour a year lasts 90 minutes.

## Tests that pinned the dropped rules

| Test | Now |
|---|---|
| Versions of periods in `tests/api`, `tests/client/test_large_versions.py` and `tests/results/test_rollup.py` | The same sums, plus 2^40 |
| `test_an_exact_hour_keeps_its_old_bits_or_else_has_a_higher_version` | `test_an_exact_hour_is_rounded_unless_that_would_spoil_it`: the same values, and always the higher version |
| `test_the_version_of_an_exact_hour_of_small_numbers_is_the_sum_of_its_windows` | Deleted with its rule |
| `tests/formats/test_release.py` | An old hour has exactly its old version plus 2^40, and its old value. Only a filled-in `sum` may fall, and its bound must hold the old bound |
| `tests/formats/test_samples.py` | Compares versions without the offset |
