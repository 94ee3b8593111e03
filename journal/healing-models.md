# Models of moves, and of more registrars

The design's models had `whole` and `live only` changes, and four fixed registrars. The code has sources, up to six registrars, and
changes of them, so those rules were modelled again before they landed.

## What the search found

**A catch-up must begin with the sources.** A report is on a survivor and on the source. The survivor loses its disk, and the heir copies
from it, blank as it is. The survivor catches up from the source. Then the source loses its disk, and the heir copies from that. The move
finishes with one copy, although only one disk was ever lost at a time. It takes two losses, so a search with one restart passes.

Two rules that seemed needed were not, with one move and two restarts:

- Beginning a catch-up again when a move is finished. Without it the search did fail, but no longer once sources came first. It is kept.
- Acknowledging reports only in trusted windows. The model now does without it.

## Searches with no violation

`python -m verification.model MODEL --size NAME=N` repeats one. `DATA` is 1 for votes, 2 for reports and 3 for reads.

| Model | Sizes | Millions of states |
|---|---|---|
| `moves` | One move: votes with 1 restart; reports with 3; reads with 2 | 12; 23; 16 |
| `moves` | Two moves: votes with no restart; reports with 1; reads with none | 85; 70; 29 |
| `votes` | 4 registrars; 5. Two disks lost in turn | 2.9; 104 |
| `joint` | Three entries, any of them abandoned | 17 |

Each of their 16 removals fails, and each model is shown to get as far as it should.

Not searched: six registrars in `votes`, delayed messages, and a quorum that the operator has lowered.
