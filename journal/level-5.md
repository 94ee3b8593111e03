# Level 5

0.4.0.dev3 (commit 2aa65bc0) is released at level 4, so every later change to what is stored, sent or derived belongs to level 5.
`vicinal upgrade --finish` raises the level only once every node and every hub speaks it. Before, it asked only the nodes.

| Change | Version | Until the site is at level 5 |
|---|---|---|
| A node's `provenance`: when its disk was emptied, and which peers it has heard sound | 1 | Written at any level. Earlier releases ignore the file, and the last field of `Standing` |
