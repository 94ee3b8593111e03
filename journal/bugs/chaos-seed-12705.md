# Windows lack a confirmed edit, and a loud spell gets no correction (open)

`vicinal chaos --gateways 800 --seed 12705`, at c25f1c3, had ten violations of two sorts. Neither cause is established, and neither has a test.
Treat both as wrong answers until shown otherwise.

## Five windows lack the sensors that a confirmed edit added

In `blackout-in-edit`, the first `apply` failed, and the second succeeded 3.6 s after the last node returned. That node logged the edit 1.8 s
later, with a first window that had passed. Five windows lacked the added sensors, the first beginning 2 s after the success. The check
excuses only windows that began before it. Either `apply` succeeds before the edit is sure to be used, or the check takes the wrong moment
for its success: it does not go by the window that `apply` prints.

## A district's loud spell is left with a warning

A `stall` was followed within ten seconds by `restore-all` and `slow-disks`. One district's Leq was 75 and 78 dB for two closes, against a
threshold of 59. It was warned of in time, with bounds that reached down to 51 and 57 dB. Its final results are exact and over, but no correction came,
the alert of the rule with no hold was dated from the next close, and the rule with a hold never opened. Either the new doubt about one loud microphone
or gateway holds there and the check does not know it, or a correction was lost.
