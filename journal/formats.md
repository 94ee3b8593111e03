# The formats after 0.1.0

Alerts, screening, overload, configuration and new kinds each needed a changed block, report or alert state.
Changed one at a time, they would have made four versions of each, all to be read for ever. So their fields were
decided together. Each format has one new version, and one place that lifts version 1.

| Format | Version 2 adds | Lifted in |
|---|---|---|
| Block | The configuration's number and digest. The limits that bounds are clipped to. The screened view: an estimate and bound for each suspect or muted sensor, and district rows made with them. Why a sensor is suspect. The first version of each revised row. The reason `overloaded` | `results/codec.py` |
| Alert state | Warnings. The suspects behind a verdict. Above or below. The districts that a rule names | `alerts/state.py` |
| Report, batch and receipt | The site. Sections for any kinds. Counts of rejected readings. Whether readings are made up. The gateway's format. An order to release withheld reports | `decode_report` |

Reasons that shaped them:

- Bounds are computed when they are read. Clipping them by today's settings would change old versions, so a block
  carries its own limits, and a block of version 1 has none.
- Acknowledged reports of version 1 wait in `hot.db` during an upgrade, and poles are upgraded slowly, so version 1
  is read for good. A gateway of 0.1.0 cannot decode a roster with a new kind, so its batch says what it can read.
- Message class names were tags on the wire and on disk. They are pinned, so that classes can be renamed.

## Kinds

Three kinds were hard-coded in 47 files. `core/quantities/kinds.py` now has one table. Channel 3 was stored as noise's Leq, so
no kind has code 3, and new kinds begin at 4. Other Leq channels are the code plus 32. That lets `is_leq` and
`kind_of` work on arrays without the table, and keeps the order of old district rows. Numbering channels
as they are defined was the alternative, but every reader of a block would then need the site's table first.

## Release 0.3.0

Database files went to format 3, since a row of `hot.db` may hold several reports ([ingest.md](ingest.md)). A row of one
report is as before, so there is nothing to lift, and a file's label is raised by its first write.

The messages between nodes changed only a little, so a mixed site would have half worked. The TLS handshake now names the
protocol, and each end hangs up on any other. A site of 0.2.0 with open alerts was upgraded by hand, first one node and then
the rest: the first refused its peers, no result changed, and the alerts kept their ids.

## Release 0.3.1

Plans went to format 4, for the settings that held before the first `apply`, and alert state to 3, for an id's epoch.
Both only add fields, so earlier files are read as they are. `tests/formats/released` has a site that 0.3.0 itself ran.
