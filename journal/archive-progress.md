# What the archive's progress says, and what restored nodes wait for

## The progress

`complete_until` passed windows that SQL lacked, in two ways, and each had a failing test. Both came from a replica's working out from memory
which windows a generation had: all before its last, unless they were unfilled at that moment.

| Option | Outcome |
|---|---|
| Ask for the unfilled windows before listing the spans | It mends only the race. A gap that is filled after the upload needs none |
| Remember each span's gaps | A reviewer's seven lines passed the new tests. They rest on memory, which another replica lacks |
| Store each generation's windows in the progress | Not built. It is a new format, and a copy of what the manifests say |
| Read every manifest at each start | Not built. A site that evicts nothing would read 8,760 for each year and cell |
| **Read the manifests of spans that have a waiting window** | Chosen. It needs no new format, and in calm reads none |

A replica offers its generations, and every window that they may lack: unpublished, unfilled, or in a span whose digest is not the generation's.
The higher generation wins, and its manifest takes its windows out. The stored list of waiting windows is no longer an input, so a wrong one is
gone at the next write.

One thing was given up. A replica that lags across a shutdown of more than `lateness_days` calls that time waiting until it has caught up, so
`complete_until` can go back meanwhile. Believing the stored list there would also believe it about a load that its writer had not seen.

## A configuration that the nodes lack

The first plan was not to look before the start read is done. That fails if `apply` is first run from an older folder, and a look needs no such wait once
it can tell the two cases apart. A configuration is given up if another has its number, or if the chain's newest was made after the block's window.
Otherwise it is awaited, and earlier windows are held. Any new edit ends the wait, and `apply --accept-loss` always makes one.

That leaves an edit which only the nodes made, such as a spare's taking over. No folder has it, so it must be given up, and every later result went with it.

| Option | Outcome |
|---|---|
| Keep the chain in the archive, and adopt it from there | Not built. The store would become a voter on configurations, and would hold more than results |
| Take up a block under any configuration with the same rows | Rejected. The archived layout has no gateways, calibrations or rules, so equal rows prove nothing |
| **Name in the manifest the earliest configuration that builds the same blocks** | Chosen. It is one optional field, from level 4 |

Such a block is taken up as its next revision, so that its span is uploaded again under a configuration that the site has. A span whose windows have
expired cannot be, and stays with SQL.

`status` used to fail while a span could not be taken up, and its one remedy was to remove the only copy. It now warns, and offers none.
