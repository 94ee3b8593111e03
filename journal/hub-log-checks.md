# A hub's log checks all that it returns

**Problem.** In format 1 only a block's readings had a checksum. Of 3,000 flipped bits in a small log, a tester saw 24 move readings to another window,
48 end in an exception, and 52 leave the hub saying for ever that its disk failed. An index can also hide a row, which no checksum of rows shows.

| Option | Verdict |
|---|---|
| `PRAGMA integrity_check` at each start | It reads the whole file, which may be hundreds of GB, and misses a flip while the hub runs. It is used only for the small tables of notes and held messages |
| A table with a count and a digest for each window | Every change of blocks must keep it right |
| A second index on the window, read beside the first | Chosen. SQLite keeps it, and one flip cannot change both |
| A migration that gives every old row a checksum | It would write the whole log again. Old rows are instead checked by their compressed data and by the indexes, and leave after `lateness_days` |

**What damage does.** Resetting the twin's cursor in memory had raced with frames on their way. Now any damage ends the run, and the hub starts again from its disk, which has no cursors.
A bad row is deleted in place. For anything else the file is set aside, and its sound rows go into a new one: all that fit on a lone hub, and up to 1 GiB beside a twin.

**A wrong guess.** The background check first asked only whether an index found some row. One flip in 1,500 changed an entry's length so that it gave another row's id, and a twin's copy then lacked a block. It now compares the id.
`VICINAL_FLIPS=3000 pytest tests/hub/test_log.py` repeats the large run.

**Cost.** CPU time in µs, on a log in memory, in two runs each, on shared cores:

| | Format 1 | Format 2 |
|---|---|---|
| A commit of 4 readings | 49, 64 | 58, 66 |
| A commit of 2,500 | 97, 120 | 122, 143 |
| Reading a window of a million | 69,000, 75,000 | 70,000, 73,000 |

Each commit also writes one more page of index. Migrating a log of 1 GB took 0.1 s from the page cache; from a disk it reads about one page a block.
