# A review of the datagrams' profile

By a model tester who wrote none of it, from be76976d and 7ff5c945. It is a reading and a few live runs, and no proof.
**It found no repeated nonce, no replay that is taken, and no way past a revocation.**

| Matter | Why it holds | On real processes |
|---|---|---|
| A gateway's nonces | Each context has 8 new random bytes, and no counter reaches a disk. A resend is the same bytes | Restarts, an old disk, and a clone beside its original. Three captures had 1,207 requests in 200 contexts, and no nonce had two ciphertexts |
| A node's nonces | It seals one answer to a request. A context needs a challenge of this process, whose key is then deleted. A challenge has a context of its own | Likewise, for 2,279 answers |
| Replays | Numbers must rise, and an ended context only earns a challenge, which displaces no session | All that had been captured was sent twice more, before and after a node's restart. None was taken |
| A revoked gateway | A session is admitted anew whenever the credentials change, and at each request if its token has an end | No later window was stored. After a `rotate`, all were exact |
| A revoked node | It ends its own sessions, and gateways drop the secret by its serial | The last datagram went to it 0.9 s after the command, and none after a gateway's restart. No window was estimated. After a `rotate` it got them again |
| Amplification | The room is three times the request. A cached answer goes only to an exact copy of the newest request | 1.72 times at most. No answer was long enough for blocks |

## What remains

These are from reading. None loses a report or gives a wrong result.

- **A stolen node's key lasts until a gateway hears another node.** That was so over HTTPS too. But in a large site the standby is called by chance, about every 15 minutes at 50,000 gateways a node. A thief who can also redirect the gateway's traffic could acknowledge falsely for so long.
- **An observer can force the fallback.** The message id and token are not authenticated, so an altered copy that arrives first takes the answer. An unprotected 4.01 does the same.
- **A forged request costs a key derivation**, since Sender IDs are in the clear, and no source is limited. A flood fills the queue that true gateways share. It was not measured.
- **`echo_held_s` can be too long.** If a receipt's first block comes and a later one is lost, the gateway has the new Echo but the older time. Its next datagram could then be delayed by that much, and still count as evidence of the time.
- A node's Sender ID is empty and a secret has no salt, so all freshness rests on the random source. The manual warns of memory snapshots.

## Blocked and lossy paths

| Run | Result |
|---|---|
| Eight gateways, with edits, kills and 10 faults of UDP: 30% loss each way, no answers, rejections, and no datagram over 300 bytes | Every check of the ledger held, on 21,246 confirmed sensor windows |
| Eight live gateways in a site that lists 12,000, with secrets in their files and no standby yet. UDP was blocked, the first node killed, UDP let through, and that node revoked | Nothing was lost. At the block, one window was first published as an estimate, as the manual says. Gateways came back to UDP within 35 s, and all learned of the revocation within 30 s |

No real NAT, IPv6, rotation of a running node's key or stolen key was tried. The script failed three runs by its own errors, and passed the fourth. It demanded a
gateway's open window after its disk was replaced, and twice it miscounted the gateways that prefer one node.

## The C code and the told hedge

Read at 257de736 by a model that wrote none of it, and not run apart from its tests. It found no fault.

| | What was looked for |
|---|---|
| `ccm.c`: a context that is used again | Each message sets the tag's length, the key and the nonce, in that order. A failure frees the context, so nothing of a forged message stays. No plain text is returned unless its tag is right |
| `ccm.c`: lengths | Key, nonce and tag are checked, and a sealed message that is no longer than its tag is refused before anything is allocated. The GIL is held throughout |
| `datagrams.c`: a long datagram | It is cut one byte past the limit, so the parser sees that it is too long |
| `datagrams.c`: sources | Only the node makes them, they are zeroed first, and both lengths are checked before a send. A tuple keeps the bytes alive while the GIL is released. A failed send skips one answer, and the loop always advances |
| `Receipt.hedge_s` | It is inside the sealed receipt. A gateway caps it by its own hedge or 5 s, so a node cannot silence one. Nodes wait for the longest that they told within a window. An old node tells none, and zero leaves the gateway's own |

A forged tag costs a new context, which is dearer than a datagram. That was not timed.
