"""python -m verification.simulation.whole [--schedules N] [--first SEED] [--keep FOLDER] [--mutants]"""

import argparse
import secrets
import shutil
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from verification.simulation.whole.mutants import MUTANTS
from verification.simulation.whole.outcome import Schedule, run
from verification.simulation.whole.shape import Shape
from vicinal.core.process import core_count

ROUNDS = 50
SHOWN = ("acknowledged reports", "datagrams", "reads", "alerts", "power cuts", "files that lost writes")


def play(options, seed):
    folder = options.keep and options.keep / str(seed)
    found = run(Schedule(seed, Shape.of(seed), tuple(options.fault * ROUNDS), options.mutant), folder)
    if folder and options.schedules > 1 and not (found.violations or found.doubts):
        shutil.rmtree(folder)
    return found


def check(pool, options):
    seeds = range(options.first, options.first + options.schedules)
    print(f"Seeds {seeds[0]} to {seeds[-1]}.", flush=True)
    outcomes = []
    for future in as_completed([pool.submit(play, options, seed) for seed in seeds]):
        outcomes.append(found := future.result())
        for text in [*found.violations, *(f"in doubt: {doubt}" for doubt in found.doubts)]:
            print(f"seed {found.seed} ({Shape.of(found.seed)}): {text}", flush=True)
    print(summary(outcomes))
    return any(each.violations for each in outcomes)


def check_mutants(pool, options):
    def first_failure(name):
        for seed in range(options.first, options.first + options.schedules):
            if violation := MUTANTS[name].violation(seed):
                print(f"{name}: seed {seed}, {violation}", flush=True)
                return True
        print(f"{name}: NOT CAUGHT", flush=True)
        return False

    return not all(list(pool.map(first_failure, [options.mutant] if options.mutant else MUTANTS)))


def summary(outcomes):
    faults, evidence = (
        sum((Counter(getattr(o, part)) for o in outcomes), Counter()) for part in ("faults", "evidence")
    )
    simulated_s, cpu_s = sum(each.simulated_s for each in outcomes), sum(each.cpu_s for each in outcomes)
    failed = sum(bool(each.violations) for each in outcomes)
    doubtful = sum(bool(each.doubts and not each.violations) for each in outcomes)
    lines = [
        "Faults: " + ", ".join(f"{count:,} {kind}" for kind, count in sorted(faults.items())),
        "Checked: " + ", ".join(f"{evidence[name]:,} {name}" for name in SHOWN),
        f"{cpu_s / len(outcomes):.1f} s of a core for each, {simulated_s / (cpu_s or 1):.1f} times real time",
        *(f"History {each.history}" for each in outcomes if len(outcomes) == 1),
        f"{len(outcomes):,} schedules, {faults.total():,} faults: {failed:,} failed, {doubtful:,} in doubt",
    ]
    return ".\n".join(lines) + "."


def main():
    parser = argparse.ArgumentParser(description="Run whole nodes and gateways under seeded faults.")
    add = parser.add_argument
    add("--schedules", type=int, default=1)
    add("--first", type=int, default=secrets.randbelow(10**9), help="the first seed; by default a fresh one")
    add("--processes", type=int, default=core_count())
    add("--keep", type=Path, help="a folder for the logs and disks of each failure, or of a single schedule")
    add("--fault", action="append", default=[], help="strike with only these, in turn")
    add("--mutant", choices=MUTANTS, default="", help="take out the fix of this earlier bug")
    add("--mutants", action="store_true", help="take out each fix, and find a seed that fails")
    options = parser.parse_args()
    pool = ThreadPoolExecutor(options.processes)
    try:
        sys.exit((check_mutants if options.mutants else check)(pool, options))
    finally:
        pool.shutdown(cancel_futures=True)


if __name__ == "__main__":
    main()
