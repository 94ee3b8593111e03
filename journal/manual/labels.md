# Labels: details

The reasons, workings and rare cases behind [the manual's page](../../docs/labels.md).

A gateway has each label on which its sensors do not differ. Empty cells do not count, so its address need be on only one
row. An [outage](../../docs/outages.md) has the labels that all its gateways share.

Labels have no history: past results and outages get today's. `vicinal export` adds a column for each, unless you give
`--no-labels`. One that is named like a result field, such as `status`, becomes `label_status`. Likewise, `vicinal sensors` writes a label `kind` as `label_kind`, which `apply` reads.

## Listing sensors and gateways

| Request | Client | Each entry has |
|---|---|---|
| `GET /v1/sensors` | `sensors(ids, labels, ...)` | `id`, `kind`, `gateway` (null on hubs), `district`, `lat`, `lon`, `labels`, and the [`role`, `reading_period_s` and `reading_type`](../../docs/partners.md). `role=` filters |
| `GET /v1/gateways` | `gateways(ids, labels, ...)` | `id`, the number of `sensors`, their `districts`, their middle as `lat` and `lon`, `labels`, and whether it is `silent` in the newest window |

The answer has the list, the names of the site's `labels`, and `next`, the path of the next page or null. With a filter,
even an empty page may have a `next`. The client follows the pages, and returns an Arrow table.

| Parameter | Meaning |
|---|---|
| `gateway`, `kind` | For sensors: only those of this gateway, or of these kinds |
| `silent` | For gateways: `true` or `false` |
| `limit`, `cursor` | The length of a page, 1,000 by default and 10,000 at most; where it begins, as in `next` |
