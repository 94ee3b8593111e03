# Reports as datagrams

## The problem

When all gateways lose their connections at once, TLS handshakes take most of a node's CPU, and live sensors are estimated
([reconnections](reconnections.md)). Pacing only chooses who is late. With datagrams there is no connection to lose.

## The protocol

Prototypes were compared before this was built, as a server's CPU for 50,000 gateways on loopback.

| | µs a request | After a node's restart |
|---|---|---|
| A home-made AES-GCM datagram | 16 | 25 µs, but it takes replays |
| **CoAP with OSCORE, framed by us** | 20 | 114 µs |
| aiocoap, with contexts in a dictionary | 408 | |
| aioquic | 230 | 2,700 µs |

[The manual](../docs/formats.md#reports-as-datagrams) has the profile. aiocoap is the outside client in the tests.

## Decisions

**The request for a secret carries the token, not the Sender ID.** During a rotation a gateway has two tokens, and Sender IDs are
plain on the wire. The holder of the old token could otherwise have asked for the new one's secret.

**One HTTPS connection stays open.** The first design closed them all. But a blocked port must not cost even one window, and a large
site cannot shake hands with all its gateways within one. So the hedge goes to the second replica over an open connection, which
serves both for a dead node and for a blocked port. A lost one is opened again at a time drawn over up to four minutes. Sites of up to
2,500 gateways a node keep both connections, as before. The cost is that nodes still hold a connection for each gateway.

**A hedge that wins over HTTPS puts every path in doubt.** Marking only the silent one would have made the next two windows each wait for
a hedge, the second with no connection open. Paths in doubt are probed with empty batches, so if only a node was dead, the others are back
in use within seconds.

**The grace covers a hedge.** TCP resends after 0.2 s, but a datagram's first resend comes after 2 s, so a lost one is rescued only by
the hedge. A node that takes datagrams therefore waits for a missing gateway for at least the hedge and 0.35 s: 0.75 s up to 4,000
gateways, where the least was 0.45 s, and 3.35 s from 30,000. A window in which an expected gateway is really gone pays that. The hedge
is `Receipt.patience_s`, so lowering that lowers both.

**Sockets are emptied into a queue before anything is decrypted.** At Linux's old default limit, 48 sockets hold fewer reports than a node
of a large site gets at a close. `Ingest.take_round` takes each round's decrypted batches.

**The file of secrets is not synced.** It is a cache with a checksum, and HTTPS replaces it.

## Measured

`vicinal bench --light --fault reconnect --gateways 3000 --sensors-per-gateway 8 --minutes 1 --cores 1 --reads 10 --history 6`, once with each
transport. Nodes and load shared three cores of a busy machine, so this shows that it works, and not what it gains.

| | Datagrams | HTTPS |
|---|---|---|
| The storm's window: its wait | 1.02 s | 5.11 s |
| Its last receipt | 0.61 s | 3.03 s |
| The median wait | 0.88 s | 0.57 s |
| Intake, in core-seconds a window | 2.08 | 1.75 |
| Live sensors unheard | None | None |

The storm is gone, but the other windows were slower, and no CPU was saved. The machine was busier during the first run, and how much of the
difference that explains is not known. The prototype too saved no CPU by datagrams alone.

A gateway of 50 sensors has 61.8 MB resident with datagrams, and 53.4 MB without (one run each). Of the difference, 1.7 MB is its own, and the
rest is pages of the `cryptography` library's file. It is loaded only once a node has given a secret.

## Not done

- No storm at 50,000 gateways, no packet loss under load, and no real network or NAT.
- When a node's old certificate ends, its gateways all fetch new secrets, paced only as standbys were.
- A receipt that is too long, such as one with a large schedule, is fetched from the same node over HTTPS. In a large site that may take a handshake.
- The simulation and the chaos proxies send no ICMP, so to datagrams a dead node looks paused there.

## Why it is not in the product yet

da8c7305 and 34fdb524 landed and were taken out again within the hour. Reverting that revert brings them back. These must be settled first:

1. `test_in_a_large_site_a_restart_needs_no_handshake_and_a_block_finds_a_connection_open` failed 2 of 13 runs on crowded cores. In the one that was traced, no report reached the standby within 25 s of UDP being blocked. That may be the product.
2. Nothing shows that blocked UDP never has a window estimated: the simulation's test passes with the HTTPS hedge removed.
3. The grace gained a floor of 0.75 s, rising to 3.35 s from 30,000 gateways. That makes 800 gateways slower, and breaks the target for the worst wait at 50,000.
4. A gateway takes 62 MB. The test of its 55 MB does not notice, as its stand-in offers no datagrams.
5. Nobody else has reviewed the profile, and the new tests were not seen to fail.
6. `test_metrics_hold_all_that_the_example_rules_and_the_manual_use` failed with it, as did four cases of `test_every_confirmed_reading_counts_once_or_is_kept_by_name`, whose stand-in for the link lacks `is_open`. The rest of the suite passed at 24a77514, but for one test of bounds.
