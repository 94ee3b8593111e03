# Journal

Each file records one decision: the problem, the options that were tried with their numbers, and what failed. Entries are of their
time, so their figures and names may have been overtaken. [The manual](../README.md#manual) describes today's product.

Start with [the central tier](central-tier.md) and [the estimator's model](estimator.md). [bugs/](bugs) has a note on each bug,
[checks/](checks) the checks by model testers, and [runs/](runs) the records of large runs.

## Results

- [Targets, and how each release stands against them](targets.md)
- [The baseline](baseline.md)
- [Every run that missed](coverage-runs.md)
- [Checking histories of real processes](history-check.md)
- [Checking the protocol](protocol-checks.md)
- [Models of moves, and of more registrars](healing-models.md)
- [What checks each rule of the protocol that has changed since 0.2.0](rules-since-0.2.md)
- [One simulation of the whole site](whole-simulation.md)
- [Fuzzing the decoders](fuzzing.md)
- [Years with nobody watching](endurance.md)
- [The last known exceptions](last-exceptions.md)
- [Review of changed tests](test-review.md)
- [Tests that fail by chance](flaky-tests.md)

## Replication

- [The central tier](central-tier.md)
- [Our protocol against JetStream](jetstream.md)
- [How long to wait for a report](grace.md)
- [Hubs say when they have finished a window](hub-watermarks.md)
- [Silent gateways, or a replica that is behind?](silent-or-behind.md)
- [Revising a block when data comes late](late-data.md)
- [A later reading revises an exact result](revising-exact-results.md)
- [Late reports under overload](backlog-under-overload.md)
- [The token of a clean stop](stop-token.md)

## Changes, healing and upgrades

- [Cells: recursive bisection of districts](cells.md)
- [What cutting a city into cells costs](cell-cuts.md)
- [Changing plans](changing-plans.md)
- [Edits: changing a city without new cells](edits.md)
- [Edits by row, at the cost of what they change](edits-by-row.md)
- [Telling an outdated list from a new wish](stale-lists.md)
- [The start read](start-read.md)
- [Zones](zones.md)
- [Moving replicas, and replacing dead nodes](healing.md)
- [Rebuilding a cell from one survivor](rebuilding.md)
- [Versions after the loss of a whole site](site-loss.md)
- [Grey failures](grey-failures.md)
- [Narrow links](narrow-links.md)
- [A correction before the next close](early-corrections.md)
- [Late windows and alerts in chaos](late-in-chaos.md)
- [One cell's loss stays its own](lost-cells.md)
- [Levels, and rolling restarts](levels.md)
- [Level 5](level-5.md)
- [The formats after 0.1.0](formats.md)
- [Credentials: tokens, one allow-list, and certificates that never expire](credentials.md)
- [Safe by default, and a failure exits 1](safe-defaults.md)

## Time

- [Clocks that are wrong together](clocks.md)
- [Running nodes keep their time](running-nodes-keep-their-time.md)
- [When a gateway knows a reading's time](gateway-clocks.md)
- [A gateway guesses no time](gateway-guesses-no-time.md)

## Gateways and input

- [How a gateway counts readings](gateway-readings.md)
- [Imputing missed readings](gateway-imputation.md)
- [The gateway's clock, spool and uplink](gateway-uplink.md)
- [Input is counted, or refused by name](input-accounting.md)
- [When a broker's queue is read, and whether it lost anything](broker-queues.md)
- [Inputs are declared, and doubt waits](declared-inputs.md)
- [Hubs: twins that hold one set of readings](hubs.md)
- [The link to the broker](broker-link.md)
- [Undated messages: proof in place of guesses](undated-messages.md)
- [A hub drops nothing that it has confirmed, and no input stops it](hub-holding.md)
- [A hub's log checks all that it returns](hub-log-checks.md)
- [Files are counted, or refused by name](reading-files.md)
- [`import` searches a whole file for hints](import-hints.md)
- [A site from an asset register](onboarding.md)
- [Partners' sensors](partners.md)

## Estimates

- [The estimator's model](estimator.md)
- [The estimator's second stage](estimator-sensors.md)
- [Bounds that hold in each run](estimator-bounds.md)
- [Candidate plumes in place of fitted widths](estimator-plumes.md)
- [Room for a fire that nobody sees](estimator-unseen.md)
- [Room at every confidence, spacing and pace](estimator-room.md)
- [A cheaper promise, by the source's footprint](estimator-footprint.md)
- [One search for what could be hiding](estimator-search.md)
- [Bounds where little is known](bounds-where-little-is-known.md)
- [How fast and how sharp the stated source is](stated-source.md)
- [Covering all that 0.4.0.dev2 stated](released-event.md)
- [Faint smoke, revised room and points' bounds](faint-smoke.md)
- [Fleets whose devices are unlike each other](fleets.md)
- [The estimator's CPU while gateways flap](estimator-flapping.md)
- [Bounds in a national network](national-bounds.md)
- [Learned pairs for small networks](estimator-pairs.md)
- [Small fleets that are slower than the window](estimator-slow-fleets.md)
- [The likely range](likely-range.md)
- [Finding sensors that lie](screening.md)
- [Places and points](places.md)
- [Judging the estimator](evaluation.md)
- [The synthetic city, and reading recordings](synthetic-city.md)

## Alerts and outages

- [When to warn, and when to be sure](alerts-verdicts.md)
- [When the evidence disagrees, the verdict is undecided](alerts-disagreement.md)
- [Where an alert's state lives, and why it waits for nothing](alerts-state.md)
- [An alert is a versioned record, and its end must be settled](alert-versions.md)
- [Heat plans](heat-plans.md)
- [The record of outages](outage-record.md)
- [The order of repair, and what if](order-of-repair.md)

## Storage and history

- [Storage: a hot file, hourly history files, and an index in memory](storage.md)
- [The format of a block](block-format.md)
- [Distrusting only what is damaged](damage.md)
- [History in an archive](archive.md)
- [What late data and SQL wait for](archive-delays.md)
- [What the archive's progress says, and what restored nodes wait for](archive-progress.md)
- [What an hour or a day states](periods.md)
- [Bounds on an hour](rollups.md)
- [Reports, and the days that nodes compact](reports.md)

## Reads and the map

- [Serving reads](reads.md)
- [Confirming the newest results](reads-direct-confirm.md)
- [Reading with one node down and another restarted](reads-degraded.md)
- [A change cursor that every node understands](reads-cursor.md)
- [What a read costs: wake-ups](reads-wake-ups.md)
- [The read port under a storm](read-port.md)
- [Reads in batches, and a fair share of a saturated node](reads-in-batches.md)
- [A sensor's day, from tiles](history-in-tiles.md)
- [`vicinal load` on every core](loading-in-stretches.md)
- [What the map reads, and how it survives its node](map.md)
- [A map for a duty officer and a resident](map-for-people.md)
- [What was known then, and what may reassure](known-then.md)

## Speed and scale

- [Making it fast, and taking it to a million sensors](scale.md)
- [A national network on fifteen machines](national.md)
- [The desk and the clerk](desk.md)
- [Trusting the desk's store](desk-store.md)
- [Drift, and correction by stations](drift-and-air.md)
- [Spots, open data, and devices on the map](spots-and-open-data.md)
- [Validated hours](validated-hours.md)
- [Detail that was cut from the manual](manual), by page
- [Where the time goes](where-the-time-goes.md)
- [A country on one broker](one-broker.md)
- [Nodes that are short of CPU](starved-nodes.md)
- [What is left to do at the limits](limits-plan.md)
- [Taking 20,000 reports in a second](ingest.md)
- [Front ends: gateways' connections in many processes](front-ends.md)
- [The link port under a crowd](link-port.md)
- [50,000 gateways that all reconnect](reconnections.md)
- [Reports as datagrams](datagrams.md)
- [Failover in a large site](failover.md)
- [Level 4, timed against the last release and the baseline](timings-of-level-4.md)
- [A city's extra CPU](a-citys-extra-cpu.md)
- [Devices with no gateway, as the site and the nodes see them](groups.md)
- [The cost of a report, from the socket to the block](report-cost.md)
- [Packs, and plain batches](packs.md)
- [Sensor lists that are never read whole](sensor-lists.md)
- [One worker for each core](workers.md)
- [What a worker spends outside the estimator](worker-cost.md)
- [Memory, a third replica with no model, and what is left for workers and reads](workers-left.md)
- [Halving the estimator's cost, and sharing its learning](estimator-cost.md)
- [The estimator at a million sensors](estimator-million.md)
- [A wide outage on many nodes](wide-outage.md)
- [What the fixes since 0.2.0 cost in speed](cost-of-fixes.md)
- [Running a whole city live](live-runs.md)
- [A bench that times the nodes](light-bench.md)
