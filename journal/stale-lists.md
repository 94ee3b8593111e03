# Telling an outdated list from a new wish

`apply --sensors` takes a whole list. From a second copy of the folder, an older list retired 100 new devices and undid 100 moves, with exit 0. `--places` and
`--districts` had the same flaw. A file does not say what it was made from, so the command cannot see whether a missing row is a wish.

## Options

None of these was measured. They were compared on the cases of `tests/admin/test_staleness.py`.

| Option | Why not |
|---|---|
| Go by the folder's `plans/` | Every command fetches the others' changes, so one `mute` makes a stale folder look current |
| Go by the number in `applied` | A bare `apply` raises it, whatever list the operator holds |
| Refuse whenever another copy has changed the list since this one last applied or exported it | It refuses two operators who share one file, although that is current. And an export that was made only to look at would excuse the old file |
| A column or comment with the version, in the exported file | Lists come from asset registers and GIS tools, which would drop it. Spreadsheets spoil comments |
| Merge, as for rules | A whole list that is silently changed is no longer the file that the operator keeps, and the next `apply` would have the same problem |
| **Compare facts with what the folder has seen** | Chosen |

A fact is one value of one sensor, place or district. The folder notes the configuration that it last made from each list, and its exports since. A list is refused only if it
changes a fact that another copy has changed, or lacks most of what an export brought. The note has the configuration's digest, and is written before the
proposal. So it counts after a kill, but not if another change took the number, or the change was written off. With no other copy at work, the check decodes nothing.

A folder of 0.4.0.dev2 has no note. Taking the first list for its base would refuse a lone operator every second edit of a sensor. So it is refused only where a fact goes back
to an earlier value, as a stale list's must. That includes retiring a sensor that an edit added, until the folder has applied one list.

A tester, also a model, showed that this was not enough. An operator who was refused, applied the exported list and later went back to the old file retired the other's
devices with exit 0. So did a folder that was copied after the edit, and one that had exported a list to look at, if the file lacked only the last, smaller edit. A folder therefore
also notes the edits that it made, under its inode, which a copy does not share. A list that puts back most of the others' latest edits, in more than one id, is refused.
The price is an `--overrule` for one who really means to take back another copy's batch.

## Any step back

Those shares were a choice, and each let some old file through: one that lacked a single id, or whose gap lay behind four edits that cancelled out. Now a list is refused if it puts back
any fact of an edit that this folder did not make from a list. That rule replaced three, with the exception for one id.

| How far back to look | Outcome |
|---|---|
| Every edit | Each costs the decoding of a list, and a sensor that another copy added years ago could never be retired by an asset register's list |
| The last four | An old file passes if those cancel out |
| **Until the list is seen to have four edits** | Chosen. An old list lacks every later edit. Only a fact's last edit counts, since a first draft took one value that went to and fro for four |

The price is that one sensor of another copy's recent batch is retired only in an exported file. So that file stays trusted from one `apply` to the next, until another copy changes the list.

## What it cannot see

- An old file in the very folder that made the edits which it lacks. It has the bytes of a file from which the operator has deleted the new row, and `apply` prints what it retires.
  Its date would tell those two apart, but not a mistake from the wish to go back to last week's file, which the manual allows.
- Two copies that gave one value two new values, if the first did so under 0.4.0.dev2.

## The export

`vicinal sensors` fetches into a scratch folder, and sends the nodes nothing, since catching up would release restored nodes. Results as CSV put an apostrophe before what
looks like a formula, but the list's reader would keep that. It strips spaces, so the list has a space there.

A second tester, also a model, found that the refusal's own advice failed. A lone operator added three sensors, copied or upgraded the folder, exported the list and deleted those rows, and was refused.
That list equals an old file, so only its origin can tell. The note of an export now has the file's path, and that file is refused only for what has changed since. An export over an existing
file gets no such trust, since an editor that still has the older one open would save it there. An old file that is copied onto the new one passes.
With that way out, putting back a single id is refused too, where another copy surely made the edit.
