# `apply` succeeded before an interrupted edit was decided, and the check misjudged a loud patch

`vicinal chaos --gateways 800 --seed 12705`, at c25f1c3, had ten violations of two sorts. A model traced both.

## `apply` succeeded while an edit was undecided

In `blackout-in-edit`, the first `apply` failed. A second, with no list, exited 0 once all nodes were back. The nodes decided the interrupted
edit, which retired five sensors, 1.8 s after that. So the operator's folder lacked it, and the check, which goes by that folder, reported
five windows as lacking sensors. Those windows are right.

- **Wrong guess:** That a node had published without an edit that added sensors.
- **Fix:** With nothing to change, `apply` waits while any node has an accepted value or a fence, and then compares again. It fails if
  a registrar is away, and a promise or the folder's note shows that something was offered.
- **Not built:** Proposing "no change", which would settle it with two registrars. Nodes of level 1 refuse that proposal.
- **Test:** `tests/admin/test_interrupted.py`.

## A district's loud spell was left with a warning

One district's Leq was 75 and 78 dB for two closes, against a threshold of 59, and got only a warning. That came amid `stall`,
`restore-all` and `slow-disks`, so the guess was a lost correction. It was wrong: the faults had no part in it.

Both blocks were exact from their first version, so there was nothing to correct. A real event had lifted seven microphones
to between 95 and 113 dB, with all around them under 52. The screen calls such a patch odd (score 2.0, also on the scene's own readings).
Only one of the seven is in that district, which was over by that one alone. So `undecided` is [the rule](../../docs/alerts.md#verdicts).

The check was wrong. It compared a microphone with the median energy of its 12 neighbours, and six of those were in the patch.
These tests of standing apart were tried on both records, against the microphones that the blocks doubt and that make over a tenth of their district's energy:

| Stands apart if | Microphone windows excused, seeds 12704 and 12705 | Doubted and not excused, of 211 and 432 |
|---|---|---|
| 8 dB over the neighbours' median energy (before) | 320,765 and 333,528 | 0 and 4 |
| 11.7 dB over the city and the neighbours' lower quartile | 156,932 and 190,420 | 0 and 3 |
| 11.7 dB over the city and the neighbours' median level | 88,482 and 117,736 | 0 and 3 |
| **The same, or atop a gap of 11.7 dB among the neighbours** | 93,456 and 128,276 | 0 and 3 |

The three that remain are `REMOTE` doubts, which hold no alert back. The third row passes this record only because exactly half of the
neighbours were quiet, so the fourth was taken. Alerts due at the webhook rose from 730 to 739 and from 768 to 781, and none is missing.

- **Test:** `tests/chaos/test_microphones.py::test_a_few_that_are_loud_together_stand_apart_only_atop_a_cliff`.
- **Left:** The check still leaves out one microphone only, so it would fail a run in which a real noise lifts just one whole gateway.

### Second reading

Another model judged both records by the old rule and the new. **The change was stricter on the whole, but its cliff was too wide.** It excused
4,652 microphone windows that the old rule had not, of which the screen calls 17 odd. A cliff must now be 23.2 dB, as the screen asks of an
uneven patch, which leaves 787.

| Against the old rule's 39,631 demands for an alert, a warning or a verdict | Added | Dropped |
|---|---|---|
| A cliff of 11.6 dB | 283 | 17 |
| A cliff of 23.2 dB | 295 | 16 |

Fifteen of those dropped are the spell above. The other is one final verdict, which the record meets anyway. Neither record gains a violation.
