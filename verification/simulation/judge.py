"""Remembers what was acknowledged, committed and read, and names each promise that is broken."""

from vicinal.replication.store import ID_BYTES


class Judge:
    def __init__(self):
        self.violations = []
        self.acknowledged = {}
        self.committed = {}
        self.first_commit_s = {}
        self.seen = {}
        """The highest serial of each window that a finished read returned."""
        self._ranges = {}
        self.reads = 0

    def fail(self, what):
        self.violations.append(what)

    def commit(self, value, now_s):
        key = (value.window, value.serial)
        if self.committed.setdefault(key, value) != value:
            self.fail(f"two values for window and serial {key}")
        self.first_commit_s.setdefault(value.window, now_s)
        if len(value.used_ids()) * ID_BYTES != len(value.used):
            self.fail(f"a report counts twice in {key}")
        before = self.committed.get((value.window, value.serial - 1))
        if before and not (before.used_ids() <= value.used_ids() and value.detail.startswith(before.detail)):
            self.fail(f"{key} does not build on the serial before it")

    def read(self, first, end, serials, seen_at_start):
        """A read of [first, end) returned these serials."""
        self.reads += 1
        for window, serial in seen_at_start.items():
            if first <= window < end and serials.get(window, 0) < serial:
                self.fail(f"window {window} went back from serial {serial} to {serials.get(window, 0)}")
        earlier = self._ranges.setdefault((first, end), {})
        if earlier.setdefault(sum(serials.values()), serials) != serials:
            self.fail(f"one summed version of [{first}, {end}) has two values")
        for window, serial in serials.items():
            self.seen[window] = max(serial, self.seen.get(window, 0))

    def copies(self, platters):
        """Call when no disk has lost anything: one more loss must still leave a copy."""
        for report in self.acknowledged.values():
            accepted = [
                any(vote.value and report.id in vote.value.used_ids() for vote in platter.votes.values())
                for platter in platters
            ]
            if sum(p.holds(report) or voted for p, voted in zip(platters, accepted, strict=True)) < 2:
                self.fail(f"an acknowledged report of window {report.window} is on fewer than two disks")

    def quorums(self, hosts, values):
        """A committed value must be known to two replicas, unless those that forgot it are not yet voting."""
        for value in values:
            window, serial, safe = value.window, value.serial, 0
            for host in hosts:
                held, vote = host.platter.values.get(window), host.platter.votes.get((window, serial))
                knows = (held and held.serial >= serial) or (vote and vote.value == value)
                voting = host.replica and not host.store.damaged and window in host.replica.voting.trusted
                voting = voting and window not in host.store.lost
                safe += bool(knows or (host.lost and not voting))
            if safe < 2:
                self.fail(f"a majority could vote again on {(window, serial)} without finding its value")

    def settled(self, platters, end):
        """Call once every fault has long been healed."""
        known = [window for window, _ in self.committed] + [one.window for one in self.acknowledged.values()]
        first = min(known, default=end - 1)
        for platter in platters:
            if missing := [window for window in range(first, end) if window not in platter.values]:
                self.fail(f"windows {missing} were never filled in")
            elif lost := [
                report.window
                for report in self.acknowledged.values()
                if report.window < end and report.id not in platter.values[report.window].used_ids()
            ]:
                self.fail(f"acknowledged reports of windows {lost} were never published")
            elif any(serial > platter.values[w].serial for w, serial in self.committed if w < end):
                self.fail("a replica never caught up")
