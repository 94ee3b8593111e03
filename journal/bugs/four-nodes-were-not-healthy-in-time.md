# Not reproduced: four nodes were not healthy within 40 s

- **Found by:** The script `status-healthy-on-readers-bundle-with-added-node-down`, [once](../start-read.md).
- **Cause:** Unknown. One late window makes a node say for 60 s that it is overloaded, which would do it.
- **Attempt:** The script [passed eight times of eight](../checks/races.md) at 5aac2f24, on one shared core. Before that, its site failed to start once
  while the machine's host took a third of its time.
- **Test:** None, as no case shows it.
