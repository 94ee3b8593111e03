"""A machine's folder as a disk that takes time to sync, can be full, and at a power cut loses the unsynced.

The files are real. Beside them it remembers what each file held, and which files each folder listed, when
that was last synced. SQLite syncs in C, so it is followed by its statements: a database is on disk but for
the commits that were made without `synchronous = FULL` since the last that was.
"""

import errno
import os
import sqlite3
import stat
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import unquote, urlsplit

SYNC_S = 0.002


class Disk:
    def __init__(self, kernel, folder, spared=()):
        """Files with a name in `spared` are the tester's, and outlast a power cut."""
        self._kernel, self._folder, self._spared = kernel, folder, spared
        self._sync_s = SYNC_S * kernel.random.choice((0.2, 1, 1, 10))
        self.full = False
        self.linger = lambda: None
        """Called before each sync, to slow it further."""
        self._pinned, self._contents, self._listings = {}, {}, {}
        """By inode. In `_contents`, None stands for whatever the file holds now."""

    def wait(self):
        self._kernel.block(self._sync_s * self._kernel.random.random())

    def fsync(self, descriptor):
        self.linger()
        self.wait()
        path = Path(f"/proc/self/fd/{descriptor}")
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            self._keep_listing(path)
        elif self.full:
            raise OSError(errno.ENOSPC, "No space left on device")
        else:
            self._keep_content(path)
        self.wait()

    def sync_all(self):
        """Call it when the folder has been written from outside the machine."""
        for descriptor in self._pinned.values():
            os.close(descriptor)
        self._pinned, self._contents, self._listings = {}, {}, {}
        for folder in self._folders():
            for name in list(self._keep_listing(folder)):
                self._keep_content(folder / name)

    def database_synced(self, path):
        for part in _parts(path):
            self._contents[self._inode(part)] = None
        # SQLite syncs the folder for its log, and for nothing else.
        listing, log = self._listings.setdefault(self._inode(path.parent), {}), Path(f"{path}-wal")
        listing.pop(log.name, None)
        if log.exists():
            listing[log.name] = self._inode(log)

    def database_will_change(self, path):
        for part in _parts(path):
            if self._contents.get(inode := self._inode(part)) is None:
                self._contents[inode] = part.read_bytes()

    def lose_unsynced(self):
        """Each folder and each file may or may not go back. Returns how many files changed."""
        changed = 0
        for folder in self._folders():
            present = listed = self._listing(folder)
            if self._kernel.random.random() < 0.7:
                listed = self._listings.get(self._inode(folder), {})
            shares, survivors = {}, {}
            for name, inode in sorted(listed.items()):
                whole = name.removesuffix("-wal")
                torn = self._kernel.random.random() * (f"{whole}-wal" not in listed | present)
                share = shares.setdefault(whole, self._kernel.random.choice((0, 0, torn, 1)))
                survivors[name] = self._surviving(inode, share)
            for name in present.keys() - survivors.keys():
                (folder / name).unlink()
                changed += not name.endswith("-shm")
            for name, data in survivors.items():
                if name not in present or data != (folder / name).read_bytes():
                    (folder / name).unlink(missing_ok=True)
                    (folder / name).write_bytes(data)
                    changed += not name.endswith("-shm")
        self.sync_all()
        return changed

    def _surviving(self, inode, share):
        """With this share of what was appended since the last sync."""
        now, synced = (
            Path(f"/proc/self/fd/{self._pinned[inode]}").read_bytes(),
            self._contents.get(inode, b""),
        )
        if synced is None or share == 1:
            return now
        return (
            now[: len(synced) + int(share * (len(now) - len(synced)))] if now.startswith(synced) else synced
        )

    def _folders(self):
        return sorted(Path(folder) for folder, _, _ in os.walk(self._folder))

    def _listing(self, folder):
        files = (path for path in folder.iterdir() if path.name not in self._spared and path.is_file())
        return {path.name: self._inode(path) for path in files}

    def _keep_listing(self, folder):
        listing = self._listings[self._inode(folder)] = self._listing(folder)
        return listing

    def _keep_content(self, path):
        name = path.resolve()
        if name.name.endswith("-wal"):
            self.database_synced(name.with_name(name.name.removesuffix("-wal")))
        else:
            self._contents[self._inode(path)] = path.read_bytes()

    def _inode(self, path):
        """The file is held open, so that it can be brought back, and no other gets its number."""
        inode = path.stat().st_ino
        if inode not in self._pinned:
            self._pinned[inode] = os.open(path, os.O_PATH)
        return inode


def _parts(database):
    return [part for part in (database, Path(f"{database}-wal")) if part.exists()]


class Connection(sqlite3.Connection):
    kernel = None

    def __init__(self, name, *arguments, **options):
        # Waiting for a lock would take real time, in which its holder cannot run.
        super().__init__(name, *arguments, **options | {"timeout": 0})
        self._path, self._writable = Path(unquote(urlsplit(str(name)).path)), "mode=ro" not in str(name)
        self._process, self._syncs = self.kernel.process, True
        self._disk = self._process.machine.disk if self._writable else None
        self._process.at_exit[self._abandon] = None

    def executescript(self, script):
        self._note_setting(script)
        return super().executescript(script)

    def execute(self, statement, parameters=(), /):
        if self._disk:
            if statement == "COMMIT":
                return self._commit(self._disk)
            self._note_setting(statement)
            if "wal_checkpoint" in statement:
                self._disk.database_synced(self._path)
        return super().execute(statement, parameters)

    def close(self):
        was_open = self._process.at_exit.pop(self._abandon, False) is None
        had_log = self._disk and len(_parts(self._path)) == 2
        super().close()
        if was_open and had_log and len(_parts(self._path)) == 1:
            self._disk.database_synced(self._path)

    def _note_setting(self, statement):
        if "PRAGMA synchronous" in statement:
            self._syncs = "FULL" in statement

    def _commit(self, disk):
        disk.linger()
        if disk.full:
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        if not self._syncs:
            disk.database_will_change(self._path)
            return super().execute("COMMIT")
        disk.wait()
        cursor = super().execute("COMMIT")
        disk.database_synced(self._path)
        disk.wait()
        return cursor

    def _abandon(self):
        """Frees its locks. With a reader open meanwhile, the log stays as a killed process leaves it."""
        with (
            suppress(sqlite3.Error),
            closing(sqlite3.Connection(f"file:{self._path}?mode=ro", 0, uri=True)) as reader,
        ):
            reader.execute("PRAGMA schema_version").fetchall()
            super().close()
        super().close()
