# Open: corrections stop 360 windows after a recut to other nodes

- **Found by:** A model, in the manual of 0.2.0.
- **How it showed:** Late data for a district's earlier cell, on other nodes, is published but brings no correction once
  the new cell is 360 windows old.
- **Cause:** The new cell follows only the last 360 windows of its forebears, and only for that long. The ended cell
  builds no more live blocks, which are what announce corrections.
- **Fix:** None yet. Nor is there one for nodes that start with different rules before the first `apply`.
- **Test:** None.
