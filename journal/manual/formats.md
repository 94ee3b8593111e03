# Details behind docs/formats.md

Passages that [the page](../../docs/formats.md) shortens or leaves out, in its order.

`POST /v1/reports` takes `Authorization: Bearer TOKEN` and a map. The current format is 6. Earlier ones are still
accepted and answered. Format 5 lacks `parts`, format 4 also `periods_s`, format 3 also `extra`, format 2 also the fields marked ‡, and format 1 also those marked †.

A gateway keeps its reports in `DATA/spool/N.spool`, 360 windows to a file, and `vicinal.gateway.spool.read_spool` lists
them. Each record is the bytes `C1 56 53`, the version as an ASCII digit, a uint32 length, a CRC-32 and the payload.
The readings in `DATA/spool/recent/` are in such records too, under `C1 56 52`. A file `N.gone` lists the sensors that a
deleted `N.spool` had heard. The message log in `DATA/messages/`, the LoRaWAN frames in `DATA/frames` and unknown sensors' messages in
`DATA/strangers-*` have the same records, under `C1 56 4D`, `C1 56 46` and `C1 56 55`. The payload of the last is an array
that begins with the site's id, the topic and the message. Messages that wait for a setting are in `DATA/unsettled/`, under `C1 56 57`, with the input's name before the topic.

A hub keeps all in `DATA/log.sqlite`, whose `user_version` is its format. `vicinal/hub/log.py` has the tables.

`DATA/clocks` lists the gateway's last 64 clocks, with the times that each showed. `DATA/retractions` lists those that it
has followed, and on a large site `DATA/patience` has the seconds by which it paces its connections after a start. `losses`, `sessions`, `queues`, `past-settings` and `fields-*` have its
latest refusals, its MQTT sessions, what brokers should have of those, the settings that have read each topic and its devices' other fields. Each is `VICIMEMO`, a uint32 version, a CRC-32 and JSON, and has a `.copy` in case it is damaged.
`clocks.synced` is a third, which outlasts a power cut. The `clocks.json` and `stamper` files of earlier releases are
taken up at the first start. While a former MQTT session is read, `DATA/twins` has `VICITWN1` and an 8-byte digest of each message that another has brought.

The fields marked † are `withheld`, `format`, `rejected`, `site`, `simulated`, `patience_s`, `release` and `resend`.
Those marked ‡ are `schedule`, `revoked`, `short` and `revocations`.

## The profile of CoAP and OSCORE

| Matter | Rule |
|---|---|
| Master Secret | Put the gateway's `token` in a batch over HTTPS, and the receipt has that node's `secret`. In a large site, the gateway's file has the first ones. Drop a secret when that node's certificate is revoked, and ask again if an answer has the inner option 65000 |
| Context | AES-CCM-16-128-128 and HKDF-SHA-256, with no salt. The gateway's Sender ID is the first 7 bytes of its token's SHA-256, and the node's is empty. Every request names both that and its ID Context |
| Start | Appendix B.2, with 8 random bytes, at each start and after 2²⁰ requests. A protected 4.01 brings R2. Send the batch again within 30 s, under R2 and 8 new bytes |
| Resending | One request at a time, with rising sequence numbers. Send the same bytes again after 2 to 3 s, or twice the usual round trip if that is known, with doubling pauses, for 10 s at most. Try another node after the last receipt's `hedge_s` |
| Time | Return the last answer's inner Echo, with `echo_held_s` in the batch. Otherwise, or after 1.5 s on the way, the reports are stored but `sent_s` is not believed |
| Long receipts | No answer is over three times its request. A longer one is the byte `C1` and a zlib stream, if need be in inner Block2 blocks (RFC 7959): ask for each with the same body |
| Use HTTPS | For a batch over 1,024 bytes; after 5.01, which replaces a receipt over 8 kB; after an unprotected 4.01; and after silence, with `fell_back` in the batch |

## Optional keys of a batch

| Key | Meaning |
|---|---|
| `dropped` | Optional: a text for each cause by which it refused or dropped readings in the last hour |
| `acknowledged` | Optional: the newest window that a receipt has called `stored`, and that receipt's `now_s`. By it, nodes find that they have lost data |
| `steady` | Optional: whether a node has agreed with its clock, and that has not been set or slewed since. Without it, `gained_s` is the whole seconds by which the clock has jumped ahead of the last `now_s` |
