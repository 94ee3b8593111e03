# Level 5

0.4.0.dev3 (commit 2aa65bc0) is released at level 4, so every later change to what is stored, sent or derived belongs to level 5.
`vicinal upgrade --finish` raises the level only once every node and every hub speaks it. Before, it asked only the nodes.

| Change | Version | Until the site is at level 5 |
|---|---|---|
| A node's `provenance`: when its disk was emptied, and which peers it has heard sound | 1 | Written at any level. Earlier releases ignore the file, and the last field of `Standing` |
| A hub's `Delivery` has a [watermark](hub-watermarks.md) | A new last field, which 0.4.0.dev3 skips | It is sent and used at once. Nodes wait for an old hub's groups as they do for gateways |
| A hub's late reports, and `load`'s for groups, have `parts` | Report format 6, as gateways' | They are sent at once, since nodes have read them since level 3 |
