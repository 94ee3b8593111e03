# Details behind docs/deploy.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/deploy.md) leaves out.

## Make the site

`--districts FILE` adds boundaries and names, from GeoJSON polygons with the properties `district_id` and `name`.
`--district-id-property` and `--district-name-property` choose other properties. A boundary is refused if none of its
district's sensors is within 500 m of it, or if it seems to be a neighbour's under the wrong id.

With boundaries, the list needs no `district_id`, in `init` or `apply`. A sensor that has none joins the district that
holds it, or the nearest within 50 m. One that is further out, or well inside two, is refused by its row. A device that
measures several kinds may list them in one row, as `PM2.5; temperature; humidity`, unless that row has a calibration.

Readers connect to the port that you gave. Gateways, other nodes and your own commands connect to each node's
`link_port`, which `init` prints. Open it for both TCP and UDP, or gateways [fall back](../../docs/gateway.md#the-link-to-the-nodes) to HTTPS. `--link-port` chooses it, with one port for all nodes or one for each. `--gateway-port`
chooses where gateways listen for sensors: one port for all, which later gateways get too, or a range to give out in turn.

Keep the site folder safe. `plans/` holds the sensor lists, without which history cannot be read. `ca.key` signs every
change and cannot be replaced. `credentials.json` lists the valid credentials, and `nodes/`, `gateways/` and `readers/`
hold their secrets. `applied` and `seen` note what [this copy](../../docs/changes.md#several-copies-of-the-folder) last applied. A site of 2,000 gateways or more also has `gateways.updated`, a cache that you may delete.

## Zones

Each cell then has its replicas in three different zones, so the site runs on through the loss of any one. The work of
publishing, and the gateways' connections, are spread evenly over them. Give the zones equally many nodes, and size any two
to carry the whole load.

Two zones are refused: one would hold two of a cell's three replicas, and its loss would stop that cell. Without zones, cells
go to neighbours in the list of nodes. [`vicinal apply --zones`](../../docs/healing.md#adding-and-retiring) gives zones to a running
site, and [spares](../../docs/healing.md) replace dead nodes.

## Install

Without systemd, run `vicinal central SITE --node NAME --data DIR`. Check the result with `vicinal status site`.
A node writes only to `DIR` and its archive, so its bundle can be read-only. It listens on all addresses, unless its host is on loopback
or you give one with `--bind`. There is also [a container and a Helm chart](../../docs/kubernetes.md).

## Kinds

Every site knows `temperature` (°C), `noise` (dB), `humidity` (%), and `pm25`, `pm10`, `no2` and `ozone` (µg/m³). A
reading outside its kind's range counts as missing. By default that is −60 to 70 °C, 0 to 150 dB, and −20 to
10,000 µg/m³ of PM2.5, and `GET /v1/cells` lists the rest. A table changes a kind or adds one, up to 31 in all. To use a
new kind from the start, give its table to `init --kinds FILE`. `heat_index` and `humidex` can be [derived](../../docs/heat.md).

## Credentials

`revoke`, and `rotate --overlap-hours 0`, exit 1 unless every node has the change. Two nodes that both lack it can go on
admitting the holder. Repeat the `revoke`, or run `vicinal apply`, once they answer. Until then `vicinal status` on your
folder is unhealthy.

Changes made in different copies of your folder add up, so an old copy revives nothing. A revocation also ends what its holder was issued
in a copy that did not know of it. An overlap goes by the nodes' agreed time, and a node that has none answers a rotated reader token with 503. After a start, a node answers
readers' tokens with 503 until a peer or one of these commands has confirmed its list. Its own bundle's token still works.
A node that is cut off learns of a change only when it reaches a peer that has it.

A revoked node is shut out of replication. Then renew the other bundles:

| Who | Refuses its certificate |
|---|---|
| Nodes | At once. On an empty disk a node goes by its bundle, so `status` is unhealthy until every node's is renewed. After a mere rotation it only warns |
| Gateways since 0.3.0 | Once another node or a renewed bundle has told them. They call a second node every few minutes |
| `Client.for_site` and the commands | On your folder at once, and on a reader's bundle once that is renewed |
| Other readers, such as browsers | Never, so someone who has its key and can redirect their traffic could pose as that node. Give them a `reader_certificate` in place of `ca.pem` |
