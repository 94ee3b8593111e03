"""python -m verification.model [MODEL ...] [--size NAME=N ...]"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor

from verification.model.check import MODELS, RULES, SIZES, search


def main():
    parser = argparse.ArgumentParser(description="Search each model whole, then without each of its rules.")
    parser.add_argument("models", nargs="*", default=list(MODELS), help=f"any of {', '.join(MODELS)}")
    parser.add_argument("--size", action="append", default=[], help=f"NAME=N, for any of {', '.join(SIZES)}")
    options = parser.parse_args()
    sizes = dict(size.split("=") for size in options.size)
    cases = [(model, without) for model in options.models for without in (0, *MODELS[model])]
    wrong = False
    with ThreadPoolExecutor(2) as pool:
        searches = pool.map(lambda case: search(*case, **sizes), cases)
        for (model, without), found in zip(cases, searches, strict=True):
            rules = f"without '{RULES[without]}'" if without else "with every rule"
            verdict = "violation" if found.violated else "safe"
            print(f"{model} {rules}: {verdict} after {found.states:,} states", flush=True)
            wrong |= found.violated and not without
    sys.exit(wrong)


if __name__ == "__main__":
    main()
