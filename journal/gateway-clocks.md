# When a gateway knows a reading's time

**Problem.** Under fault injection at 800 gateways, most had their clocks set 3 s slow for 12 s, and 20,585 exact rows
were wrong. Their logs show processes starved of CPU: 660 noticed the jump, some 4 s late, and some measured the 3 s as
2 s. The check took a clock as right unless an exchange proved it wrong, so an answer that was read over 1 s late
confirmed it, for good. The spools were not kept, so the logs and the arithmetic are the evidence.

**The check.** An exchange bounds the error from both sides, and the whole interval must now lie within 2.5 s. The
quickest journeys out and back may come from different exchanges, so a congested link still confirms a right clock.

That was not the whole fault. A property test plays 240 s on virtual time, with up to three errors of 1 s to 40 days,
sensors that share the clock or have their own, delays, backlogs, stalls, restarts and journeys of up to 8 s. Each value
is the true time of its reading.

| Version | Plots with a misdated reading |
|---|---|
| As it was | 114 of 200 |
| With the stricter check alone | 113 of 200 |
| Stamps that an ended clock showed are withheld, and moving one takes proof | 14 of 500 |
| Those times are kept over a restart, and a stamp that two unverified clocks showed belongs to neither | 7 of 2,200 |
| Margins allow for steps too small to notice. Four of the 7 were off by only such a step, which the test now allows | 1 of 1,200 new ones |
| Promptness excuses a stamp only under a verified clock | 1 of 1,200 new ones, which breaks the second assumption below |

The plots are drawn to be hard: backlogs and stalls lie around the jumps, and delays equal the errors.

## What went wrong before

- A sensor that shared a wrong clock delivered after the clock was set, and its stamps were filed as they stood.
- A delay equal to the error makes a right stamp look like a slow clock's, and a fast clock's look right. Voting among
  windows, and then asking the neighbouring windows, each published wrong values, since a stall or a backlog passes
  through that delay.

## Options

| Option | Result |
|---|---|
| Never move or keep a stamp without the operator | Argued. It is simplest, but a pole that boots in 1970 loses everything until its clock is set, as a release cannot move stamps |
| Only where the other clock had not shown that time | Argued. It can never place a slow clock's stamps, nor right stamps under a clock a few seconds fast |
| **That, or the sensor was prompt by one clock for 30 s, and is prompt now** | An error of 90 s loses nothing. A few seconds of a small error stay withheld |

## What is still assumed

- No delay equals the error, to 1.5 s, for 30 s on end and then stops. For an error of over a minute, 2 s is enough.
- A reading that is prompt by a verified clock is right, a minute after the wrong clock ended. Seed 5653 misdates two
  readings whose backlog was delayed by just the error, 61.5 s. Without this, a clock that was a day fast for a day would
  cost the next day of live readings.
- The gateway ran at some time during the error, and has not rebooted since. The test leaves out other plots.
- A verified clock does not drift. The monotonic clock drifts with it, so only the nodes can tell. That gives a notice,
  and they accept a batch up to 30 s behind.
