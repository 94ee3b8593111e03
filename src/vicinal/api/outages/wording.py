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
    devices = sum(each.devices for each in outage.devices)
    if outage.end:
        minutes = max(round((outage.end - outage.start).total_seconds() / 60), 1)
        what = _counted(devices, "device") if devices else _counted(count, "gateway")
        text = f"The outage of {what} {where} is over. It lasted {minutes:,} min from {began}."
        return text + (" No hub reported." if outage.hubs_silent else "")
    if devices:
        still = sum(each.silent for each in outage.devices)
        text = f"{_counted(still, 'device')} silent {where} since {began}"
        text += f", and {devices - still:,} back." if still < devices else "."
        return ("No hub reports: " if outage.hubs_silent and still > 0 else "") + text
    silent = [each for each in outage.gateways if each.end is None]
    connected = sum(each.link == "connected" for each in silent)
    states = {
        "unreachable": len(silent) - connected,
        "connected but hearing no sensor": connected,
        "back": count - len(silent),
    }
    text = f"Outage of {_counted(count, 'gateway')} {where} since {began}: "
    text += ", ".join(f"{number:,} {state}" for state, number in states.items() if number) + "."
    if len(ranked := [each.id for each in silent if each.rank]) > 1:
        text += f" Repair in this order: {_some(ranked)}."
    return text


def _counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def _some(names: Sequence[str]) -> str:
    more = len(names) - NAMES_MAX
    return ", ".join(names[:NAMES_MAX]) + (f" and {more:,} more" if more > 0 else "")
