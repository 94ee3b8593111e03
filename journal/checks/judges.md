# A second reading of the judges

By a model tester who did not write the changes. It covers `git diff c7dd648 deb30a8` of `chaos/`, `replay/scorer.py`, `replay/scoring/` and
`results/revisions.py`. The question for each change: is the check as strict as c7dd648's, apart from a rule that was dropped on purpose?

## Too loose, and tightened in c25f1c3

Each has a test in `tests/chaos/test_checker.py` that fails without its change. These four changes have had no second reader.

| What passed | What is required now |
|---|---|
| `chaos` let an exact row take a new version and flag in a window with no late readings. `score` already refused that | Late readings, wherever the window's first and last versions were read |
| A `restored` message ended alerts in a run with no restore, which hid a missing all-clear | A restore of all nodes before it |
| An ending that carried `opened` covered a spell whose opening was never told | Only an opening that was told can be dated back |
| Two ended alerts shared an opening, if they were on different pages | They are compared across reads |

Two real records were judged again, and gained no violation. One (17 faults, with four restores of all nodes) passes. The other (22 faults, made before
b0f5e78 and deb30a8) fails with the same 8 violations as before: two ended alerts restated, and six empty requests to the stand-in for Alertmanager.

## The other changes

| Change | Finding |
|---|---|
| `score`: `revised_for_cause` for `exact_stays` | As strict but for the dropped rule. Stricter for estimates, and one version has one flag. With `--partial`, a flag may change without late readings in the file |
| Versions of alerts, twins, `replaced`, restated openings | As strict but for "one id and one opening". A twin must name its heir, and close in the end. Nothing requires a record to have a version, though a settled one without is held to the old rule |
| One microphone excuses an alert | It follows the dropped rule, generously: 8 dB apart where the product needs 11.7. In the 17-fault record, alerts due at the webhook fell from 82 to 62, and one excused spell was in fact not opened. Warnings, all-clears and `under` are held as before. Nothing here checks that one microphone opens no alert |
| A report refused for a late edit | As strict. It needs a due sensor with no row, in a window that began before `apply` succeeded. The report's other sensors must count |
| 503 with `readable_from`, for an answer with gaps | As strict: only while a fault is in force |
| `edit-one-down`, `restore-all` | They follow the dropped rules. The second edit must be refused, and recovery is timed from before `apply` |
| A last listing of alerts (83bf9ee) | As strict. It adds reads, which are judged too, and tells the judge when an alert really ended. It does give a node a second chance at the final listing |
| Alertmanager's stand-in answers a GET with `[]` | As strict. But a restored node's ending of what still fires there is not exercised |
| The authority's key is kept from nodes | Stricter |
| `clocks-jump` | New, beside `clocks-leap`. Deadlines hold in it, but gateways are excused from being heard. With one more kind, a seed deals other faults than at c7dd648 |
| Readings are stamped by the clock of their moment, and `stamped_by = "gateway"` | The workload changed, and no limit did. The first mends stamps that no clock showed. With the second, `chaos` does not run the default setting |

## A second reading

Another model read c25f1c3. Each of its four changes keeps the old condition and adds to it, so each is at least as strict.

| Change | Still allowed |
|---|---|
| A flag may change only in a window with late readings | Late readings in any district excuse it, and so does a window whose first or last version was not read |
| A `restored` message that ends an alert needs a restore | One restore excuses every later such message of the run |
| An ending covers nothing unless its opening was told | |
| Ended alerts share no opening, on any page | An ended and an open one on different pages |

The excuse for one microphone [now needs 11.6 dB](../bugs/chaos-seed-12705.md).

`test_a_site_that_published_the_future…` had four races, all found by reading. A node that was killed in mid-answer could end the thread
that sends every report. `status` had to exit 1 at the first try. Three reads could meet a refusal. And three changes had to succeed at once, though
nodes serve reads before they can decide one. It now waits for each, and passed ten times of ten.

## The default for stamps again

`chaos` runs the gateways with no `stamped_by` again, and `clocks-jump` no longer excuses them from being heard. With only
`gateway-clocks` and `clocks-jump`, a live run (24 gateways, seed 43, 8 faults) and a simulated one (seed 2, 11 faults) passed.
The judges go by the reports that were sent, so they see a misdated reading, but not one that is withheld.
