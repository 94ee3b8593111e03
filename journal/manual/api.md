# HTTP API: details

The reasons, workings and rare cases behind [the manual's page](../../docs/api.md).

Reads need a [reader token](../../docs/deploy.md#credentials) unless `public_reads` is set. Pages from any origin may read,
except that a loopback site with no token admits only pages from its own machine, and no request whose `Host` is a domain name. Every `GET` route takes `HEAD` too.

## The newest results

| Request | Answer |
|---|---|
| `GET /v1/suspects` | Suspect and muted sensors, with `cause`, `since`, the value `read` and its `estimate`. It is JSON, and has no `stat` or `view` |

## One window

`GET /v1/windows/{start}` gives one window of the whole city, and `start` may be `latest`. Use Arrow for all sensors.
GeoJSON is a `FeatureCollection` with a feature for each row, in which districts have their boundaries if the site has
them.

| Parameter | Values | Default |
|---|---|---|
| `scope` | `sensor`, `district` or [`place`](../../docs/places.md), separated by commas | `sensor,district` |
| `bbox` | `west,south,east,north` in degrees: the sensors inside, and their districts | The city |

## History

`GET /v1/districts/{id}/history` and `GET /v1/sensors/{id}/history` answer `{"results": [...], "next": PATH}`, oldest
first. `GET /v1/history` does so for all districts, or for a `scope` and each repeated `id`. `next` is the path of the
next page, or null. An empty page has one only if 5 s of searching found no row. Arrow has it in a `Link` header, and CSV comes whole. With many ids that header is too long for some
proxies and clients. Send `Prefer: return=minimal` to get only the next page's `from` and `to`, in `Vicinal-Rest`.

| Parameter | Values | Default |
|---|---|---|
| `stat` | From `day` up, also the period's [lowest and highest hour](../../docs/results.md#hours-days-and-rolling-values): `min`, `max`, `leq_min` and `leq_max`. With `step=year`, these take up to 56 ids | `avg,sum` |
| `tz` | An IANA zone, for periods and for times with no offset | `UTC` |
| `gaps` | `skip` leaves out the periods that touch [a restart's gap](../../docs/upgrades.md#with-another-node-down), and lists it in `gaps`, or in Arrow's metadata. `refuse` answers 503. `GET /v1/gaps` lists all | `skip` if there is no `from` and the format is not CSV, or else `refuse` |

A period has no row if none of it was published, or if retention is about to cut into it, since its version would then fall. After an outage of the nodes, rows are
absent until their windows are filled in. The answer lists those windows in `gaps`, with `"missed": true`. With `gaps=refuse` in the request,
or as CSV, it is 503 instead.

## Changes

| Parameter | Values | Default |
|---|---|---|
| `scope` | `sensor`, `district` or `place`, separated by commas | `district` |
| `form` | `rows`, `compact`, or `notice` for no results | `rows` |
| `from` | Where to start without a cursor | The newest window |

An event holds the current rows of one cell's window, and `serial` rises with each revision. New windows go before
revisions, and a resumed stream may repeat some, so keep each result's highest `version`. A `heartbeat` event comes
after 0.5 s of quiet. An `unavailable` event ends the stream, and you should resume on another node.

The `compact` form adds `silent_gateways` and `"sensors": {"status", "suspect", "mean", "lo", "hi"}`. These are base64
arrays of every sensor's average, in the order of `GET /v1/cells/{cell}?configuration=N` for the event's
`configuration`. `status` (0 exact, 1 partial, 2 unknown) and `suspect` are uint8, and the rest are little-endian
float32.

## When a cell is lost

`unavailable` names the districts that are left out. **Their lack of rows is no all-clear.** Arrow has the list, as JSON, in
its schema's metadata. CSV has no place for it, and is refused. A node that can confirm no cell at all still answers 503.

- `/v1/windows/latest` has the newest window of any cell. It waits up to 5 s for the others, and names those that still lack it.
  Without `partial`, it has the newest that all cells have.
- A page of history has all of an id's rows, or none.
- A stream stays open while cells go and come back, and every event has `unavailable`. A cell that is back sends all that
  the reader missed.

## The city

`GET /v1/cells` gives the timing, kinds, nodes and cells, each cell with its `first_window` and `end_window`.
`confirmed` is false if the node has no majority, and so may have missed a change.
`GET /v1/cells/{cell}` lists a cell's sensors, or each `id`. `vicinal export` uses `GET /v1/cells/{cell}/spans`, which takes
`from` and `to`, and `GET /v1/cells/{cell}/blocks`, where `detail=true` adds sensors. [`vicinal report`](../../docs/reports.md) uses
`GET /v1/cells/{cell}/hours`.

## Limits

| On each node | Limit | Past it |
|---|---|---|
| The wait for a turn, when saturated. Readers alternate, and connections that pause between requests pass those that do not. Probes, `/v1/status` and `/metrics` do not wait | 1.5 s | 503 |
| Requests in progress | 2,000. `/v1/status` and `/metrics` have 16 more, at 10 a second for each reader | 503 |
| Requests waiting for one of several cells | As many as there are free places | 503 |
| The wait for a cell that does not answer | 3 s, and then 0.25 s until it is back | 503 |
| New connections waiting for a handshake | 4,096, for 5 s | Reset |
| Large answers | 24 being made, 128 MiB being sent | Readers that would take over 10 s are disconnected, or else 503 |
