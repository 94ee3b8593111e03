# `apply` succeeds before an interrupted edit is decided, and a loud spell gets no correction (open)

`vicinal chaos --gateways 800 --seed 12705`, at c25f1c3, had ten violations of two sorts. Neither has a test.

## `apply` succeeds while an edit is undecided

In `blackout-in-edit`, the first `apply` failed. A second, with no list, exited 0 once all nodes were back. The nodes decided the interrupted
edit, which retired five sensors, 1.8 s after that. So the operator's folder lacked it, and the check, which goes by that folder, reported
five windows as lacking sensors. Those windows are right. `apply` should wait for the decision, or fail.

A first guess, that a node had published without an edit that added sensors, was wrong.

## A district's loud spell is left with a warning

A `stall` was followed within ten seconds by `restore-all` and `slow-disks`. One district's Leq was 75 and 78 dB for two closes, against a
threshold of 59. It was warned of in time, with bounds that reached down to 51 and 57 dB. Its final results are exact and over, but no correction came,
the alert of the rule with no hold was dated from the next close, and the rule with a hold never opened. Either the new doubt about one loud microphone
or gateway holds there and the check does not know it, or a correction was lost.
