# The desk and the clerk

**Problem.** Every edit and mute needed `ca.key`, and nobody could see who had done what.

**Choice.** A desk signs requests into an object store, and a clerk beside `ca.key` makes the edits. Nodes trust no second key: they check who signed and not what, and in a trial
one signed edit with a gain of zero stopped a site for good. To the nodes a desk is a reader, so `credentials.json` and the level do not change.

| Question | Options | Chosen, and why |
|---|---|---|
| Exactly once | Store each row's old and new value, and compare after a crash; or store the edit's name before proposing it | The name. Values cannot tell "not yet applied" from "applied, and then undone by the operator", and would apply it twice. The chain can. The test undoes each edit by hand after each of the clerk's deaths |
| Finding work | List the whole log each second; or a mark for each waiting entry | Marks. S3 lists 1,000 objects a request, and the log is never pruned. The entry is written first, and a starting desk marks what is undecided |
| The desk's disk | A cache; or none | None. It reads the log at each start, eight objects at a time, so wiping it needs no code |
| Districts of rows and mutes | Checked by the desk; or by the clerk | The clerk alone, by the list that the edit is made on. A sensor can move while a request waits, and the desk then needs no node to give its 202. The price is that such a refusal shows in the log, and not as a 403 |
| Batching | One edit in six hours; or at once | Edits are cheap from level 4, so six an hour go at once, and then the gap doubles. A runaway script gets about 14 an hour |
| Revoking | Remove the key from the clerk's folder | That, and a mark in the store. Without the mark, a revoked desk on a site with public reads would go on taking amendments, and an old copy of the clerk's folder would trust it |
| A key that the folder lacks | Refuse; or wait | Wait. The folder may be an old copy, and the request has had its 202 |

The log's readers do not verify signatures. A desk that can sign can also write the validated files, so the store's own keys are what protects those.

**Left out.** A second desk: the store has no conditional write, so two could each give 202 for one key. A place in the Helm chart, since `ca.key` should not live in the cluster. Metrics.
