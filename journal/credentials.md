# Credentials: tokens, one allow-list, and certificates that never expire

## The problem

800 gateways, some with wrong clocks, need credentials that can be revoked one by one and rotated while they run.
Nodes must tell peers from gateways on one port. Their addresses change when machines are replaced.

These choices were argued, not raced.

| Question | Chosen | Rejected |
|---|---|---|
| A gateway's proof | A random 192-bit token, of which nodes keep the SHA-256 | Client certificates cannot be forwarded from the reader port. Signed tokens need a revocation list anyway, and a key on every node that can mint more |
| Revocation | One allow-list of token hashes and certificate serials, so a lost entry fails closed | A CRL is a second mechanism with dates of its own |
| Spreading it | One file with a revision, signed by the CA, which nodes pass on | A replicated register would let one stolen node change it |
| A node's identity | Its name, with its host as a second name for readers | The address alone: replacing a machine would need new certificates before any peer could call |
| Validity | 1970 to 9999 | From 1969, which Firefox and rustls reject. Ten years, from a day back. A gateway that boots in 1970 could not connect to be told that its clock is wrong, and an expiry stops all three nodes in the same second |

**Rotation without a restart.** asyncio and uvloop both call `wrap_bio` for each connection, so a context subclass
checks its file there. The file is tried on a spare context first, since a load that fails halfway can leave a
certificate without its key.

**A wrong first design.** The allow-list was reread at most once a second. But a rotated certificate is used at once,
so peers that shared the folder would have refused it for up to a second. An unknown credential now triggers the
check, which is one `stat`. Rereading 20,000 grants took 32 to 65 ms.

## A list cannot travel only over the links that it authorises

At first nodes passed the list on unsigned, to peers that it named. An independent check found the circle in that.
Rotate `n2` and `n3`, then wipe `n1`'s disk: its bundle knows no current certificate, so it refuses the only nodes
that could tell it better. It never rejoined, and status showed no problem. These options were argued:

| Option | Trouble |
|---|---|
| Tell the operator to renew the bundle after a lost disk | A machine that comes back by itself stays out, and the next fault stops the cell |
| Trust an unknown certificate for news | The list only allows, so unknown and revoked look the same. A revoked key could hand over a list that readmits it |
| The same, if it was issued after the node's list | A certificate can be both later and revoked. Ours also all carry one date, on purpose |
| **Sign the list, and take it from anyone** | A new format, and one more use of the CA's key, which every edit already needs |

An unknown certificate gets a connection on which it can do two things: learn our revision, and offer a list. The
newer side pushes. A pull would be enough for rotation, but a node that began alone knows nobody to pull from
(see `changing-plans.md`). Replaying an old signed list does nothing, since its revision is lower.

The signature is demanded of known peers too. Otherwise a wiped node, whose bundle still names a revoked key, could
take a forged list with a huge revision and never hear a true one again. Reading the code for this showed one more
gap: a revocation closed the connections that a node had accepted, but not those that it had dialled, over which it
fetches plans. Each call now checks the certificate.

## Plans are signed too

A test wrote a made-up plan into one node's data folder. `vicinal apply` fetched it into the operator's folder, from
which every bundle is made, even when that node was revoked. Nodes did refuse a revoked peer. But they took a plan, or
a proposal, from any other, and so from a revoked one that an old bundle still names.

Checking certificates in `apply` would have left that last way open, so both were done. The CA signs a digest of the
plan with its number. `apply` first takes the newest signed credentials from anyone, in case its folder is an old
copy, and then speaks only to the nodes that they name. A signature says that the operator made a plan, not that it
was decided, which is why the certificate still matters.

## What is left open

A wiped node believes its bundle's list until a peer reaches it, so `status` is unhealthy while any node's bundle still
names a revoked node (`safe-defaults.md`). A node in good standing is trusted with results and votes, and can hold up
a change, or a restarted peer, by claiming a plan that it cannot show.

Gateways and the Python client are given the revoked serial numbers. To other readers, a revoked node's key can still
pose as that node, given control of the network. The CA cannot be rotated.

## A signature must be checked on loading too

It was checked only on a list that arrived. One flipped bit raised a stored list's revision, so the node took every later
list for older, and kept a revoked token while the command said "In force". Now every load checks it. A damaged file is passed
over, and written again once a peer or the operator has shown that the list in force is the newest. The operator's commands
check it as well, or they would sign the damage.

Redating the authority keeps its name and key, so gateways that hold the old certificate still verify new nodes.
