# Validated hours

**The problem.** Bad data stayed `exact` for ever. The nodes have no one place for a corrected view: history sums tallies, reports read tables of hours, and SQL reads the archive.

## Choices

**The rows are the open data's.** They already had each hour's district and position across edits and recuts, and a stamp for each day. A day's stamp here adds the keys of
its amendments, so an entry rebuilds only its own days, and with references those after them. Readers only choose rows, and average hours into days.

**Days are not stored.** One function makes them from the files' hours, so any zone with whole hours works. Stored days would have fixed one zone.

**Files are named by content, and the manifest goes last.** Nobody globs this folder, unlike the open data's. A first build that is killed starts again.
A reader whose file was replaced meanwhile takes the newer one.

**A reader refuses files that lack an amendment.** Otherwise a void, and then a report, would print the voided data with no sign. The manifest lists the entries that it has seen,
so a reader fetches only later ones. Late data has no such check, since readers do not ask the nodes.

**A void outranks a later `replace`.** The other order would let an import of ratified values bring back hours that a person had struck out.

**A void member leaves its district.** As an unknown one, it would have blanked any district of under ten. Its neighbours' estimates, which it may have misled, are not made again.

**Bounds are averaged,** as if all errors leaned one way. That can only be wider than the district's own. Missing members or hours get the others' extremes, which has no room for an unseen event.

## Not done

An hour that the site never published cannot be given a value. Zones such as India's have no validated days or reports. A build holds a day in memory, 0.7 GB at 24,000 sensors.
