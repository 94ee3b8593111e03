# The central tier

## The problem

Three small machines must publish every window within a second or two, through the death of any one, and must
never lose an acknowledged report or let a version go back. A node may return on an old disk.

A replicated log with an elected leader stops writing while it elects, and trusts a node that comes back on an old
disk. We later [measured both on JetStream](jetstream.md): its worst window took 4.7 to 12.2 s when the leader was
killed or paused, and with one node stale, one on an old disk and one paused it lost acknowledged reports in three runs
of three. Nothing in this repository measures etcd or any other log, so how they would fare is not known.

The starting point was therefore one CASPaxos register for each cell's window, with no leader. We kept that shape and
changed five things. These were argued on paper, not raced. The checks of the result are in
[protocol-checks.md](protocol-checks.md).

## One Paxos instance a serial, not one register a window

A CASPaxos register must keep its ballots for ever, because late data may change it a month later. It also
keeps the reports that it used, which doubles the storage: 5.3 bytes a sensor for the reports and as much
again for the block, against a budget of 8.

So each serial of a window is its own single-decree instance, proposed only by a node that holds the serial
before. An acceptor that already has that serial answers with the block. Votes can then be deleted at commit,
and so can reports, because a block keeps all that a revision needs and lists the ids that it absorbed. Settled
history is blocks and nothing else.

## Why not one log a cell

It was tempting. One sequence number would have been the cursor of the change feed, the read barrier and the
version of every hourly value.

It fails the power cut. When two of three nodes return, neither can tell that its disk is current, so neither
may extend the log until the third is back. Separate windows have no such problem: a window that began after
the boot has no past to forget. Cutting the log into segments short enough to resume in 30 s is the same
design as separate windows.

## Reads confirm a digest of a range

| Option | Trouble |
|---|---|
| Exchange commit marks by a local sequence number | State for each pair of nodes, which each restart resets. |
| A register for each hourly value | The current hour's register began before the boot, so it blocks after a power cut. |
| A hash of the windows' versions in the low bits of an hour's version | Only probably unique, and versions of 13 digits. |
| **Both nodes hold exactly this set of serials** | An hour that is being revised may need a few tries. |

Adding versions is normally wrong, since (2, 1) and (1, 2) collide. It is right here. Any two confirmed states
of a range were both held by one replica, whose disk only moves forward, so one contains the other. Late work
rests for 0.1 s after every 0.6 s so that an hour under revision can be confirmed.

The same check covers "newest" (a range open at its end) and "not published yet" (an empty range), and the
same digests drive repair.

## The nodes' median clock, not each node's own

With its own clock, a node that runs ahead finds every grace already over and publishes a window of estimates
before the reports arrive. The answer is valid but poor. With the median, one wrong clock costs nothing.

### A restart with a clock that is ahead

A restarted replica may vote only on windows that began after its boot, by the latest of three clocks. With the third
replica down, one clock an hour ahead therefore stopped publishing for an hour.

| Option | Trouble |
|---|---|
| Believe any two of the three, or the peer's agreed time | A peer and gateways that come back behind together reopen decided windows. A test shows it |
| Believe the time that the peer has kept since two nodes agreed | It stands still while that machine is suspended. A test shows that too |
| **The later of that and the gateways' median** | No help if the peer has restarted as well |

The case that remains cannot be told from two slow clocks, so it still waits.

## Late work takes turns by asking

A standby leaves late windows to a replica that is busy with them, but that one may lack a report. So after 60 s each
standby used to build whatever was left. In the simulation, 400 missed windows took 977 builds, and were done only a
tenth sooner.

Dealing windows out by number would use all three, but would take every replica's slack at once, and fill history out
of order. That was not built. Instead a standby asks the busy one which windows it is getting to, and builds the
rest: 409 builds. The busy one lists its gaps only while it is filling them, since a stream of late reports can crowd
them out for ever. **A wrong guess:** that any step on a gap showed that. The newest window is often listed as a gap
just before it is published, so the list came and went, and both standbys built in step.

## Three processes and two ports

One event loop for everything would let a flood of readers sit in front of every vote: even a refusal costs
tens of microseconds, and a commit needs several trips round the loop. So readers get their own port and a
process of lower priority, and estimation gets another. Both children hold only what can be recomputed, and
are restarted when they die.

The block is built before the prepare phase, not after. That adds one round trip to the wait, but a slow build
can then never be outbid halfway and start again.
