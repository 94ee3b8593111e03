# Checks of the fixes to known losses and wrong answers

Each file here is by a model tester who did not write the change. They name the outside scripts that pin a dropped rule, and the tests
that replace them. The scripts were run at the commit that each file names, and not again at the last one. The fixes that the testers made
themselves have tests, but mostly no second reader. [judges.md](judges.md) covers their changes to the checkers, and
[eased-checks.md](eased-checks.md) the checks that had been loosened. [limits-alerts.md](limits-alerts.md) lists the limits of alerts, with their twins.
[lists-levels-and-restores.md](lists-levels-and-restores.md) judges the twins of starts and retractions.
[alerts-second-reading.md](alerts-second-reading.md) judges the twins of alerts and bounds, and [expected-failures.md](expected-failures.md) gives each limit and expected failure its kind and test.
[broker-queues.md](broker-queues.md) judges the tests of brokers' queues, and the twins of running means. [late-fixes.md](late-fixes.md) tests the testers' last fixes.
[last-fixes-and-limits.md](last-fixes-and-limits.md) tests those that followed, and judges each known loss and wrong answer.
[datagrams.md](datagrams.md) reviews the profile of datagrams, and [packs-and-reads.md](packs-and-reads.md) tests packs, batched reads and installs.
[recovery-and-eased-checks.md](recovery-and-eased-checks.md) simulates recovery, and judges the checks and promises that changed since c27dbd8c.
[narrow-links-and-floors.md](narrow-links-and-floors.md) has a later verdict on three of those checks, and what was done.
[level-4.md](level-4.md) has the last checks of level 4, with every run.
[tools-and-desk.md](tools-and-desk.md) tries the commands for devices, the open data and the desk, live and across an upgrade.
[third-reading.md](third-reading.md) judges the checks and promises that changed since 65592de6, and the expected failures. [fourth-reading.md](fourth-reading.md) hunts regressions in the fixes since 2aa65bc0.
[hub-values.md](hub-values.md) tries the fixes to hubs' logs and values, and a rolling upgrade of hubs.
[promises.md](promises.md) lists the promises, and [ledger-and-upgrade.md](ledger-and-upgrade.md) checks them on real processes, as [a-real-site.md](a-real-site.md) did earlier.

## Wrong answers that remain

They were [closed later](../last-exceptions.md), but for [one rare case](changed-tests.md#still-open). The bounds also exempt more than the
rule "no kind, spacing or pace" allows: see [room-for-unseen-events.md](room-for-unseen-events.md).
