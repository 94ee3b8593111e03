# The order of repair, and what if

## The problem

In an outage of eight gateways, the best first repair narrowed a district's bound by 30% and the worst by 2%. The order had to reach
85% of the gain of the best one by trial, take at most 2 s for 60 gateways, and never delay a window.

## Options

**Run the estimator for each candidate.** One window of 60 silent gateways costs 0.1 s, and a greedy order needs 1,800 of them. It also
needs a replica's model. Not built, except as the yardstick: `benchmarks/outages/trial.py`.

**Work from the committed block** (chosen). It already has each district's covariance between gateways, and the upper side of a bound
shows the room. So any node finds the same order, and the publisher does nothing.

The constants were fitted by least squares to every repair tried in 24 replays (seeds 100 to 145), and compared on 36 (up to seed 155).
The figure is the real gain of the first tenth, over that of the best by trial.

| Variant | Of the best | Expected over real |
|---|---|---|
| First guess, with the estimator's own constants: root mean square over places, hidden at 3 widths, a round source | 0.859 | 1.50 |
| Fitted: 8-norm, hidden at 2.4 widths, a plume 3 times as wide | 0.912 | 1.15 |
| Fitted, but 1.5 times as wide | 0.872 | 1.19 |
| Fitted, but hidden at 3 widths | 0.898 | 1.35 |
| Fitted, but live sensors reveal nothing | 0.834 | 0.71 |
| Fitted, but no gateway of another district counts | 0.895 | 1.12 |
| Fitted, and room grows as fewer districts are dark | 0.898 | 1.16 |
| **Fitted, with the worst place in place of the 8-norm** | **0.921** | **1.09** |

A wrong guess: the estimator gives each district more room as fewer are dark, which is how a repair can widen a neighbour, so I took
that to be why the first guess expected too much. Modelling it gained nothing (0.854), and the fit put its power at 0.01. So expected gains
are never negative, although real ones can be. The share of variance that is a gateway's own (0.3 or 0.7) made no difference.

On fresh seeds (7000 to 7035) the order reached 93% of the best: 98% with 100 gateways and 87% with 800. Fronts are the weakest scenario,
at 87%. The likely cause is that the block does not say which part of a bound is there for a front. The best by trial is itself greedy,
and sees the readings that it is scored on.

A second set (9000 to 9035) gave 94%, and 95% with 800 gateways. There plumes were the weakest, at 84%, and the worst run reached 40%.
A third (11000 to 11035), after the estimator's room had changed, gave 94% again, and 52% at worst.

## What if

A block has no covariance for live gateways, so the same shortcut cannot say what their failure would cost. What-if runs the real
estimator on a snapshot, with their recent past forgotten. The checkpoint on disk would have cost the publisher nothing, but it can be
20 minutes old, and blocks lack the halo that would bring it up to date.

At first it had a rule of its own for undecided verdicts, and no order. It now makes a whole block, with the real judge's verdicts, and hands that to
the function that ranks real outages. So both take their bounds from the estimator and their gains from `narrowing.py`. Ranking by the estimator
itself would be one calculation in a stricter sense, but even a lazy greedy order needs a run for each gateway, or 6 s for 60.

Over 247 district rows its width was 1.01 times the real one at the median, and 0.51 and 1.73 at the extremes. A real outage also steers the
hold-outs toward holes like it, which a what-if cannot. On a running site of three cells, it gave PM2.5 widths of 23.4, 15.6 and 7.4 µg/m³
for a feeder that had been dead for 120 s. Its 14 gateways and a node were then killed, and 100 s later the widths were 18.2, 12.0 and 5.6,
and still growing; by 130 s they were 22.1, 14.3 and 6.7.

A second set (12000 to 12011) gave 1.00 at the median, and 0.28 and 1.65 at the extremes. The lowest were in one run, whose real PM2.5 bound had grown
sevenfold in its last two windows, nearly all by its room. The what-if's was twice the earlier width. The cause of that leap was not traced.

A small network's Kalman filter cannot forget a few windows, so its what-if goes by the kernel. How that differs from the filter was not measured.

## Thousands of gateways

With 12,000 silent, `/v1/outages` gave no answer for over 90 s. The order cost 3.2 ms a gateway, and two thirds of that was one table that each repair worked out three times. Once is enough, which leaves 1.5 ms.
A fifth was the setting up of each row, so no early stop would have been enough. Over 1,000 gateways are now ranked only by their shares of the present widths, which takes 0.1 s for 12,000.
How good that order is was not measured, nor was the route timed at that size. Over 20,000 get none, as their cells' blocks would take too long to read.
