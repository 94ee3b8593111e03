# The last checks of these fixes

All ran on one shared machine that was seldom idle. Testers are models. The source last changed in 9e073a41.

| Check | Commit | Result |
|---|---|---|
| Outside scripts of earlier bugs, groups 1 to 36 | 6b1589bf | 206 of 218 pass. Three fail as at 4dece0a, on restarts with a replica down. Eight [reach no verdict](eased-checks.md#scripts-that-reach-no-verdict), as before. `backlog-starves-fresh-late-data` had none either, as its history was not published in time on crowded cores |
| Groups 101 to 110 | 8063e6c7 | 36 of 36 |
| Groups 111 to 114, and their controls | 8063e6c7 | 23 of 23 each |
| Groups 121 and 122, and their controls | dffdbc1e | 6 of 6 each |
| Groups 141 to 146, and their controls | 6b1589bf | 19 of 19 each |
| Groups 111 to 146 | fa96ef3f | 76 of 77. **[`complete_until` passed over missed windows](../bugs/complete-until-races-the-filling-of-a-gap.md)** |
| Outside cases | a241b6b3 | 21 of 21 |
| The models, 2,000 fresh schedules of the protocol, and 1,280 of its other simulations | 459fd0b1 | No violation |
| The whole simulation | Three | [8 of about 600 schedules failed](../whole-simulation.md#runs) |
| `vicinal chaos` at 800 gateways | Seven | [304 faults; five of seven runs failed](../history-check.md#mixed-fleets-again-and-fresh-seeds), on late windows and alerts, and one missed alert |
| The accuracy campaign | 5d3ec1bb | [Its runs](../bounds-where-little-is-known.md). Only a part was run again after dffdbc1e |
| A tester's own record of requests | 6b1589bf, acd6ed7d | 257 and 48 faults, with no loss or wrong exact value. Its finds on alerts' versions and outages are fixed. With gateways going back to 4dece0a, it showed [a loss](../bugs/gateway-taken-back-loses-readings.md) |
| A 4dece0a site with an archive, upgraded node by node under light load with old gateways. Its backups. The data of 0.1.0, 0.2.0 and 0.3.3 | 6b1589bf, fa96ef3f | Held. At the first commit, one run of the upgrade reached no verdict on busy cores, and was given more lead time |
| `make test` on two cores | 6b1589bf | [One test failed](races.md#on-two-cores). It was mended, and the whole was not run again |
| Cost against 4dece0a | a241b6b3, 5995e130 | [The figures](../cost-of-fixes.md) |
