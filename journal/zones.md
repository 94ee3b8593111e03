# Zones

Placement went by the order of the list of nodes. Listed rack by rack, 15 or 30 nodes put two or more replicas of every cell in one rack.

| Option | Result |
|---|---|
| Interleave the list by zone, and keep the old rule | Worked by hand only. It needs three equal zones, and two cells on six nodes get both leaders in one zone |
| **Lay the replicas in a row, zone by zone, and deal them to the cells** | Built. It takes any three or more zones of any sizes. With three equal ones the nodes form groups of three, so halos stay local |

Leaders are then chosen greedily. With three equal zones, 3 to 15 nodes and 1 to 60 cells, no node or zone leads over one cell more than another.
Gateways' orders already rotated within each cell, so they needed no change: of 360, each pair of first and second zone got 60, give or take 3.

A zone was first to be a field of each node in `site.toml`. Every node has its own copy of that file, and an old copy of the operator's
folder would have undone the zones at the next `apply`. So they are only in the signed chain.

One zone is accepted, and `init` says that it protects nothing. Two are refused, because they look as if they did.
