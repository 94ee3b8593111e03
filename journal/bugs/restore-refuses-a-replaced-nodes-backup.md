# `restore` refused a replaced node's own backup

**Seen** twice in `vicinal chaos --nodes 6 --cells 2 --zones --spares 3 --seed 22`: "is of node n6, and has none of the cells of n6".

**Cause.** Both nodes had been replaced minutes before, and had become spares. `backup` and `restore` took a node's cells from the
newest configuration that they knew, which was right only while the operator made every move. A spare's backup had no cell, and
`restore` took that for a backup of the wrong node.

The same assumption hid three worse faults. A backup left out a cell that had just moved away, though a source may hold the only copy
of an acknowledged report. A backup from before a move was refused for its own node once the folder knew of the move, and for the heir
while it did not.

**Fix.** A backup has every cell on the disk. A node gets back all of its own backup, and a spare all of any. A cell that it no longer
holds is then as on an old disk: unused, and erased once three others have it. A backup of a node that shares no cell is still refused.

**Not chosen:** restoring any backup on any node. The operator would see "Restored" for a node that had got none of its history.

**Afterwards,** two runs of four minutes on nine nodes, with only replacements and restores, had no restore refused. Neither passed. In the first, the code was edited
under the running nodes, which then answered 500. The second shared its three cores with two test suites, and broke 267 checks of deadlines and refusals.

**Run again** at level 3, on four cores that ran little else: `vicinal chaos --gateways 16 --nodes 6 --cells 2 --zones --spares 3 --seed 22 --minutes 4
--fault replace --fault restore`. That is fewer gateways than the default of 40. Its 11 faults, 5 of them restores, gave no violation.
