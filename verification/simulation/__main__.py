"""python -m verification.simulation [--schedules N] [--first SEED] [--mutants] [SUITE]"""

import argparse
import multiprocessing
import sys
from collections import Counter
from functools import partial

from verification.simulation import clock_mutants, clocks, eviction, mutants, schedule, token_mutants
from verification.simulation.changes import healing, rebuilds
from verification.simulation.changes import mutants as changes_mutants
from verification.simulation.changes import run as changes

SUITES = {
    "protocol": (schedule.run_mixed, mutants.MUTANTS),
    "changes": (changes.run, changes_mutants.MUTANTS),
    "healing": (healing.run, healing.MUTANTS),
    "rebuilds": (rebuilds.run, rebuilds.MUTANTS),
    "stops": (partial(schedule.run, only="patch_run"), token_mutants.TOKEN_MUTANTS),
    "eviction": (eviction.run, eviction.MUTANTS),
    "clocks": (clocks.run, clock_mutants.MUTANTS),
}


def first_failure(suite, seeds, name):
    run, removals = SUITES[suite]
    with removals[name]():
        return name, next((verdict for verdict in map(run, seeds) if verdict.violations), None)


def check_mutants(pool, suite, seeds):
    missed = 0
    for name, verdict in pool.imap(partial(first_failure, suite, seeds), SUITES[suite][1]):
        missed += verdict is None
        print(f"{name}: " + (f"seed {verdict.seed}, {verdict.violations[0]}" if verdict else "NOT CAUGHT"))
    return missed


def check_protocol(pool, suite, seeds):
    totals = Counter(schedules=0, failed=0)
    for verdict in pool.imap_unordered(SUITES[suite][0], seeds, chunksize=8):
        counts = {name: count for name, count in vars(verdict).items() if name not in ("seed", "violations")}
        totals.update(counts, schedules=1, failed=int(bool(verdict.violations)))
        if verdict.violations:
            print(f"seed {verdict.seed}: {verdict.violations[0]}", flush=True)
    print(", ".join(f"{count:,} {name}" for name, count in totals.items()))
    return totals["failed"]


def main():
    parser = argparse.ArgumentParser(description="Run the protocol under seeded schedules of faults.")
    parser.add_argument("--schedules", type=int, default=1000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--processes", type=int, default=None)
    parser.add_argument(
        "--mutants", action="store_true", help="take out each rule, and find a seed that fails"
    )
    parser.set_defaults(suite="protocol")
    for suite, text in (
        ("changes", "make edits, recuts and reassignments"),
        ("healing", "replace dead nodes, and move replicas"),
        ("rebuilds", "lose two replicas, and rebuild from the third"),
        ("stops", "stop replicas cleanly, and swap their disks"),
        ("eviction", "archive and evict history, on a store that fails"),
        ("clocks", "set all clocks wrong"),
    ):
        parser.add_argument(f"--{suite}", dest="suite", action="store_const", const=suite, help=text)
    options = parser.parse_args()
    check = check_mutants if options.mutants else check_protocol
    with multiprocessing.Pool(options.processes) as pool:
        sys.exit(bool(check(pool, options.suite, range(options.first, options.first + options.schedules))))


if __name__ == "__main__":
    main()
