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
