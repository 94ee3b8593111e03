# Air that follows the gateways' wiring, and faults that follow the map

- **Found by:** Models, who [listed these](../alerts-disagreement.md#what-stays-open) as open. Another tried each.
- **How it showed:** Smoke covered a town of three or four gateways, and reached one a window early. It got only a warning, for as long as it lasted.
- **Cause:** Under four gateways that follow a doubted one counted as an update, even if they were all the rest of the town. And a doubt could end only beside three sound gateways.
- **Fix:** Most of a network is never a few. Fewer sound gateways end a doubt if they are most of it.
- **Cost:** An update that goes from one gateway to most of a small town at once now opens an alert, as it did with no first gateway.
- **Test:** `tests/alerts/test_updates.py::test_smoke_that_reaches_one_gateway_of_a_small_town_a_window_early_opens_an_alert`.
- **Then:** A model tester read that most of the gateways heard in one window passed for most of the network. All now count:
  `test_most_of_the_few_gateways_that_send_in_one_window_are_not_most_of_the_town`.

## What stays open

In each row, both cases send the same readings, so one of them must get the wrong answer. [Tests](../checks/limits-alerts.md) find their reports equal. The manual's promises side with the twins.

| Wrong today | Its twin, which is right |
|---|---|
| A bad update of a remote gateway opens an alert | Sudden smoke in a village |
| So does a fault of two or three gateways that make up one end of a small town | A flat hazard over that end |
| A front that takes a few whole gateways in each window, and stops, only warns | An update in that order |

The attempt was to doubt any leap of under four whole gateways. These are the fewest adjacent gateways, of eight sensors each, that open an alert by leaping from 12 to 400 µg/m³:

| Gateways in the town | 3 | 4 | 6 | 12 |
|---|---|---|---|---|
| Each has an area of its own | 2 | 2 | 2 | 3 |
| Their sensors are mixed | 2 | 2 | 3 | Over 3 |
| Either, with the attempt | 3 | Over 3 | Over 3 | Over 3 |

It lost the alert for real smoke over those same gateways. Mixed sensors need half the network to fail, and the attempt did harm there too: smoke over the
whole town only warned if half the gateways reported it a window early, as those that poll at different seconds do. A lost alert is worse than a false one, so it was dropped.
