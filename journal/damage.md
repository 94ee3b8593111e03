# Distrusting only what is damaged

One bad bit in an old hour used to restart the whole replica as untrusted. With a node down it could not catch up from
both peers, so live reads of every older window failed.

The store knows each window's serial in memory, so it knows exactly what a damaged file has lost. It now remakes that
one file while it runs, and keeps `lost`: each window with the serial that it had. The replica neither votes on nor
confirms those windows. One peer is enough to mend them, since a value of that serial restores the state from before.
Only if no peer has it does the replica catch up from both, as after a boot. Damage to `hot.db` still restarts the
replica, because a lost vote cannot be listed.

Carrying trust over a restart of the cell was the smaller change. It would have dropped the cell's worker, and with a
node down that delays live windows by seconds.

The simulation has this fault as `rot`.

## Files from elsewhere

A trial site's `cells/` gave one version two values, since replicas compared only serials.

- Every new file names its site. A file of another site is set aside whole. Before, even a file with the wrong name
  had its rows salvaged.
- Files of 0.1.0 name no site. For those, replicas compare the rows' stored checksums: the newest hour before a
  replica is trusted, further back while it differs, and every hour in the scrub. A copy that both peers outvote is
  fetched again. Putting contents into the digest of every read was rejected: cursors and the hourly cache store
  that digest.
- That was not enough. A trial of 0.1.0 with late data had higher serials than the real site, so no contents were compared, its
  values spread to all three nodes, and an alert opened. A node now writes the site's id into its old files at its first start,
  and notes that in its stamp. From then on a file with no id is foreign.
- Two processes of one node could each pair with a different peer, and make two majorities. Heartbeats now say which
  process answers at a node's address, and any other counts no peer as heard.

## Restore

Backups share unchanged files by hard links, so one bit spoiled them all, and `restore` refused each. It now keeps
every row that passes its own checksum, and names the rest. The restored node is like one on an old disk, which the
protocol already handles.

Gateways were asked to resend only after `vicinal restore`. Three nodes that came back on copies of their folders, as after a
rollback of virtual machines, left 90 s unknown that every gateway still held. Now a replica that finds its cell stopped at its
boot asks for all that was acknowledged since the newest window on the majority's disks. After a plain blackout that is at most
one report a gateway.
