# The last fixes of regressions

A model tester had about ten minutes for these.

## On real processes

Three nodes, of this release and 0.4.0.dev3, served 300 districts with four rules. `/v1/alerts` took 1.4 to 2.4 MB.

- Fixed: [a crowd had the alerts rendered for each reader](../bugs/crowd-after-a-gap-renders-alerts-for-each-reader.md). With 100 readers at once on each node, in four rounds, the fixed node answered 390 of 400, the unfixed one 200 and 0.4.0.dev3 316. The last two rounds were alike on all.
- Open: 100 different queries for all alerts at once got no answer in 12 s, and held up other reads. 0.4.0.dev3 did the same. Nothing limits them now but the limit of requests.
- Bad queries and cancelled readers left no traceback, and the next reader had its answer in 0.3 s.
- A node that first started beside older ones counted itself as emptied, and served within 2 s, in three runs. Three emptied replicas were not tried again.

## In process

Thirteen stories went through the publisher, before and after the two changes to which devices hold back an alert. None hid a hazard that was shown before, or gave a false all-clear. None ran on 0.4.0.dev3.

- Open: two devices that break alike vouch for each other, if one is the last in its district and the other is among its neighbours. Three such stories now open a false alert, and did not before. One broken device opens none.
- The stated costs are real. One maker's broken devices open false alerts if the sound ones repeat whole numbers near 2 µg/m³, though not near 5. Devices that freeze in rising smoke keep its alert open with no `dark`.

## Only read

A group's grace for a second hub, the hub's ticks and log, overdue answers of brokers, drop folders and days with offsets. Nothing was found.

## Changed test

`tests/hub/test_nodes.py` asks `upgrade` until it says exactly `Next: start h2.`, and each call must still succeed. A lasting wrong answer still fails. A passing one no longer does, which is right for a node that did not answer in time.
