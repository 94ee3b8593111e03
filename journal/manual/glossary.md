# Details behind docs/glossary.md

## Terms that only the source uses

| Term | Meaning |
|---|---|
| Channel | One published average: a kind's plain average, or its Leq |
| Epoch | The number of the configuration that last set a cell's replicas |
| Floor | After a rebuild, a serial that the lost replicas cannot have reached. Readers add it to earlier blocks' versions |
| Halo | Nearby gateways of other cells, whose reports a cell uses only as evidence |
| Hold-out | Hiding live sensors to measure the estimator's errors. Metrics call it `shadow` |
| Layout | The order of a cell's sensors and result rows |
| Pack | A cell's reports of one window that are stored and copied together |
| Patch | A sensor list stored as the gateways that differ from the last whole one |
| Stub | What a node keeps of a span that it has evicted to the archive: the serials, and where the objects are |
| Traits | A sensor's stated period, type of reading and role |
| Heir, source, leaver | In a move: the new node, until it has caught up; a former node that it must still copy from; a running one that gives up its seat |
