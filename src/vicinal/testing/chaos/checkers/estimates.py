"""Checks that sensors were estimated only when their readings could not have been there, and soundly."""

from collections import Counter
from collections.abc import Mapping, Sequence

from vicinal.testing.chaos.checkers.times import Times
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Sent

PROMPT_S = 0.3
"""A report is prompt if its gateway posted it within this long of the close."""
NEEDLESS_SHARE_MAX = 0.001
COVERAGE_MIN = 0.95 - 0.02
SLOW_KINDS = {"slow-node", "slow-disk", "slow-links"}


def prompt_gateways(sent: Sequence[Sent], before: Sequence[Sent], close_s: float) -> list[str]:
    """Those that made one report of the window, and sent it at once.

    Each must have sent that of the window `before` by then too. Nodes do not wait for a silent gateway.
    """
    reports = Counter(each.gateway for each in sent)
    awake = {each.gateway for each in before if each.posted_s and each.posted_s < close_s}
    prompt = (e.gateway for e in sent if e.vouched and e.posted_s and e.posted_s < close_s + PROMPT_S)
    return [gateway for gateway in prompt if reports[gateway] == 1 and gateway in awake]


def live_sensors_are_heard(missed: Mapping[int, tuple[int, int]], times: Times, findings: Findings) -> None:
    """`missed` has, by window, the prompt sensors that were first published unheard, and all prompt ones.

    The limit holds over the run, and over the windows in which one node was slow.
    """
    judged = {window: counts for window, counts in missed.items() if times.could_hear_all(window)}
    findings.evidence["prompt sensors"] = sum(prompt for _, prompt in judged.values())
    for window, (count, prompt) in judged.items():
        for kind in times.kinds_in_force(window):
            result = times.kinds[kind]
            result.unheard_share_max = max(result.unheard_share_max, round(count / max(prompt, 1), 4))
    slow = {w: counts for w, counts in judged.items() if SLOW_KINDS.intersection(times.kinds_in_force(w))}
    for name, windows in (("in the run", judged), ("while a node was slow", slow)):
        count, prompt = (sum(counts[place] for counts in windows.values()) for place in range(2))
        if count > NEEDLESS_SHARE_MAX * prompt:
            worst = sorted(windows, key=windows.__getitem__, reverse=True)[:4]
            cases = (f"{windows[w][0]:,} at {times.close_s(w)} {times.kinds_in_force(w)}" for w in worst)
            findings.broke(Promise.HEARD, f"{count:,} of {prompt:,} {name}: {', '.join(cases)}")


def bounds_hold(findings: Findings) -> float | None:
    """Returns their coverage, over the estimates that the checks on rows have counted."""
    count, held = (findings.evidence[name] for name in ("bounds", "bounds that held"))
    if held < COVERAGE_MIN * count:
        findings.broke(Promise.BOUNDS, f"{held:,} of {count:,} bounds at 0.95 held the truth")
    return round(held / count, 4) if count else None
