# Fuzzing the decoders

`python -m tests.fuzz.targets TARGET SEED CASES` runs one target with 512 MiB and 20 s of processor time a case. The tests
run seed 0. Most changes keep the MessagePack well formed, since random bytes seldom get past the parser.

| Target | Must hold | Longest run | Found |
|---|---|---|---|
| `datagrams` | The gateway goes on, and a node accepts its reports | 60,000 | Nothing |
| `reports` | Refused, or published with finite bounds and no change to other gateways' sensors | 15,000 | Nothing |
| `rows` | With any value in any column, the store is right or says that it is damaged | 1,200 | Nothing |
| `gateway_files` | The gateway starts, reports and misdates nothing | 1,400 | [Two crashes](bugs/spoiled-file-of-rhythms-stops-gateway.md) |
| `cursors` | Understood or refused | 5,000 | [An internal error](bugs/nested-cursor-raises-an-internal-error.md) |

One thing was seen and left alone.

- **Blocks and alert states trust their row's checksum.** Given spoiled bytes directly, their decoders can raise
  `TypeError`, or `MemoryError` for a frame that claims a huge size. The target `rows` shows that no such bytes get past
  the store. Calling every such error damage would let a bug, or a machine that is short of memory, set sound files
  aside on all three nodes.
