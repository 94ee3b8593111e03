# Level 5

0.4.0.dev3 (commit 2aa65bc0) is released at level 4, so every later change to what is stored, sent or derived belongs to level 5.
`vicinal upgrade --finish` raises the level only once every node and every hub speaks it. Before, it asked only the nodes.

| Change | Version | Until the site is at level 5 |
|---|---|---|
| A node's `provenance`: when its disk was emptied, and which peers it has heard sound | 1 | Written at any level. Earlier releases ignore the file, and the last field of `Standing` |
| A hub's `Delivery` has a [watermark](hub-watermarks.md) | A new last field, which 0.4.0.dev3 skips | It is sent and used at once. Nodes wait for an old hub's groups as they do for gateways |
| A hub's late reports, and `load`'s for groups, have `parts` | Report format 6, as gateways' | They are sent at once, since nodes have read them since level 3 |
| A hub's [held messages](hub-holding.md) have `given` and `origin` | New last fields. Those of 0.4.0.dev3 open with neither | Written at once, in the log of format 2 |
| Blocks of messages that need a setting, and `State.is_shut_out`, `lists_number` and `moved` | Twins' format 2 | A twin of format 1 is sent no such block, and skips the fields |
| A hub's `unread.jsonl` and `former-devices`, and the log's notes `sources`, `sure time` and `given up` | New | Written at any level |
| A tick may end in checksums, and its publisher's name has `/2-` | Ticks' form 2 | Checksums are sent only while every twin that ticks has such a name. Other ticks are as in 0.4.0.dev3 |
| `State.topics` and `State.regimes`, the log's note `regimes`, `Unread.between` and `Undated.place` | Twins' format 2, and new last fields | Written at once. A twin of format 1 skips them, and reads by its own settings |
| A tick's equal readings have stamps 1 ms apart | None: they are more readings in the same blocks | A twin of format 1 copies them, and judges them by its own rule |
| A hub's log has [checksums and a second index](hub-log-checks.md), and its folder a file `site-ID` | Log format 2 | Converted at the hub's first start. 0.4.0.dev3 refuses it, and goes back with an empty folder |
| `Block.term`, `Frame.is_page`, `State.format`, `clock_since` and `retracted`. `State.floor` is sent only to a twin that missed evicted blocks | Twins' format 2 | A twin of format 1 skips them. It still places means by its own list, and sends retracted readings again |
| `Delivery.twins` and `AskWitness.unmet` | New last fields | Nodes of 0.4.0.dev3 skip them, and witness as before |
| A block's holes have their `room`, which revisions keep | Block format 8 | None is stored, and revisions shrink it as before. Exports never have it |
| [The rules for unlike devices](fleets.md#levels): stalls, `Doubt.SPLIT`, hubs' errors, overdue sensors and places' verdicts | `FLEETS_LEVEL` | Blocks are built by the earlier rules |
| Snapshots have each sensor's scatter and times of arrival | New named fields, which 0.4.0.dev3 skips | They are written at once |
| The desk's store has [its site's mark](desk-store.md), `log/site.json`, and `log/set-aside`. The site's folder and a desk's bundle have `desks/store`, and the clerk keeps copies in `desks/log` | New files, which 0.4.0.dev3 ignores | Written at any level |
| The log's offers and changes have `removed_ids` | A new field beside the count, which 0.4.0.dev3 skips | Written at any level. An older one counts by its number |
| Stamps of the validated files' and the open data's days, and the desk's `validated-at.json` | Edition 4; 1 | Written at any level. Each day is written again once, and earlier readers ignore the new object |
