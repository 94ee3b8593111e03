"""An outage in a few sentences, for whoever sends the crew."""

from collections.abc import Sequence

from vicinal.schema.outages import Outage

NAMES_MAX = 3


def summary(outage: Outage, district_names: Sequence[str]) -> str:
    where, count = f"in {_some(district_names)}", len(outage.gateways)
    if shared := [f"{name} {value}" for name, value in outage.labels.items()]:
        where += f" ({_some(shared)})"
    began = f"{outage.start:%Y-%m-%d %H:%M:%S} UTC"
    if outage.merged_into:
        return f"The outage {where} has grown into outage {outage.merged_into}, and goes on there."
    if outage.end:
        minutes = max(round((outage.end - outage.start).total_seconds() / 60), 1)
        return f"The outage of {_gateways(count)} {where} is over. It lasted {minutes:,} min from {began}."
    silent = [each for each in outage.gateways if each.end is None]
    connected = sum(each.link == "connected" for each in silent)
    states = {
        "unreachable": len(silent) - connected,
        "connected but hearing no sensor": connected,
        "back": count - len(silent),
    }
    text = f"Outage of {_gateways(count)} {where} since {began}: "
    text += ", ".join(f"{number:,} {state}" for state, number in states.items() if number) + "."
    if len(ranked := [each.id for each in silent if each.rank]) > 1:
        text += f" Repair in this order: {_some(ranked)}."
    return text


def _gateways(count: int) -> str:
    return f"{count:,} gateway{'s' * (count != 1)}"


def _some(names: Sequence[str]) -> str:
    more = len(names) - NAMES_MAX
    return ", ".join(names[:NAMES_MAX]) + (f" and {more:,} more" if more > 0 else "")
