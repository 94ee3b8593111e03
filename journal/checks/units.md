# Units, times and numbers

By a model tester, who wrote none of 2b940f38, 1750387c, dfd741b8 and 99a42f77. It made up 621 messages and 321 files to be awkward, and gave each to the parsers
of ec1130d2 and of today. The true readings are model-labelled. The fixes that followed are in [bugs/](../bugs/), and had [a second reader](units-again.md).

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `gateway/test_statements.py` | About 70 cases beside another part's unit expect a wait | Justified: each has a unit that would change the value, and the test now also shows that `unit` and `ignore` settle it |
| The same | Eight cases were dropped | Three had moved to `test_declared.py`. The other five had no test, and are back in `test_hints.py` as waits |
| `gateway/test_unsettled.py` (dfd741b8) | The fixture synced a file after its rename. It followed 69 failures in 100 seeds | The rig was wrong: it knew a synced file by its name. But the fixture's own sync would have hidden a missing one. The rig now follows renames. 100 seeds pass, and all six of the suite fail if `write_atomic` does not sync |
| `recording/test_quantities.py` (99a42f77) | Titles with `Kelvin Way` expect a refusal | Undone: 41 K is no temperature of air |
| `recording/test_numbers.py` (99a42f77) | Decimal commas beside positions with points need an option | Justified, as a packed field looks the same |

The tester changed one case itself, in `test_declared.py`: a device's first message at the second of two equal local times is now withheld.

## What held on real processes

With Mosquitto, two gateways on one topic and a node of ec1130d2, in JSON and in SenML, dated and undated messages waited through a kill, an edit of sensors,
a change of topic and unit together, and a return to ec1130d2. Each counted in its own window and no other. Under `faketime`, on a disk that filled as the clocks went
back, the 9 messages from before the change were right, and the 21 after it were withheld. The gateway was killed twice meanwhile.

## What still waits, though it is sound

A bare `F`, `Imperial` outside a place's key, a number under a key with `unit` outside an address, and a second time of the last 40 days. A flat's number and a unit's code are the same
input, as are a `last_seen` of the radio and one of the reading.

## What still gets through

A time from another epoch, a factor under a word such as `multiplier`, a time in an object that has other numbers and no telling name,
and a zone named in a language that the parser lacks. Each would need a list of words.
