# Not reproduced: readings that are missing after an overload

- **Found by:** The [national](../national.md) runs, and those of [reconnections](../reconnections.md).
- **How it showed:** Large sites were still overloaded when their runs ended. With 20,000 gateways, 18 results then lacked readings.
- **Cause:** Unknown, as the spools were not kept.
- **Attempt:** Three nodes with 60 gateways were [starved for three minutes](../backlog-under-overload.md#from-outside), twice. Neither run lost any of its 20,000
  acknowledged reports, and the backlog was in within 5 s. The large runs were not repeated.
- **Test:** None in CI. The runs are those of `verification.blackbox.overload`.
