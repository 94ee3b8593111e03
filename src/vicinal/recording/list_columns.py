"""Decides what each column of a sensor list means."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.sensors import traits
from vicinal.core.sensors.labels import LABELS_MAX
from vicinal.core.settings.configuration import District
from vicinal.recording.tables.table import column_name

COLUMNS = ("sensor_id", "gateway_id", "district_id", "kind", "lat", "lon")
TERMS = ("gain", "offset", "calibration_humidity")
CALIBRATION = (*TERMS, "calibrated_from", "swapped_at")
ALL_COLUMNS = (*COLUMNS, *CALIBRATION, *traits.COLUMNS)
POSITION_NAMES = {"lat": ("lat", "latitude", "y"), "lon": ("lon", "longitude", "long", "lng", "x")}

_NAMES = {column: (column,) for column in ALL_COLUMNS} | {
    "sensor_id": ("sensor_id", "sensor"),
    "gateway_id": ("gateway_id", "gateway"),
    "district_id": ("district_id", "district"),
    **POSITION_NAMES,
    "gain": ("calibration_gain", "gain"),
    "offset": ("calibration_offset", "offset"),
    "calibrated_from": (
        *("calibrated_from", "calibration_from", "calibration_date"),
        *("calibrated", "calibrated_at", "calibrated_on"),
    ),
}
"""The headings that each column may have, the preferred one first."""
_HEADINGS = {name for names in _NAMES.values() for name in names}
_VAGUE_DATES = ("valid_from", "effective_from", "from", "since")
_OPTIONS = dict(zip(COLUMNS, ("--id", "--gateway", "--district", "--kind", "--lat", "--lon"), strict=True))


@dataclass(frozen=True)
class ListFormat:
    """How a list is written, where that is not the usual way."""

    columns: dict[str, str] = field(default_factory=dict)
    """The list's own name for any of `COLUMNS`."""
    encoding: str = "utf-8-sig"
    labels: Sequence[str] = ()
    """The further columns to keep."""
    boundaries: Mapping[str, District] = field(default_factory=dict)
    """Districts with polygons, which place the sensors that name none."""
    hubs: bool = False
    """Whether a sensor may have no gateway."""
    partial: bool = False
    """Whether it has only changes, and so may lack labels, and any column but the ids and those named."""

    def required(self) -> list[str]:
        if self.partial:
            return ["sensor_id", *self.columns]
        optional = {
            "district_id": self.boundaries,
            "gateway_id": self.hubs and "gateway_id" not in self.columns,
        }
        return [column for column in COLUMNS if not optional.get(column)]

    def known_names(self) -> list[str]:
        return [*self.columns.values(), *(name for names in _NAMES.values() for name in names)]


class Columns(NamedTuple):
    chosen: list[str | None]
    """The list's name for each of `ALL_COLUMNS`. None if it may lack that, and does."""
    unused: list[str]
    labels: Mapping[str, str] = {}
    """The column of each label."""

    def with_traits(self, used: bool) -> "Columns":
        """Unless they are `used`, a copy in which the traits' columns are not chosen."""
        others, found = self.chosen[: -len(traits.COLUMNS)], self.chosen[-len(traits.COLUMNS) :]
        unused = [name for name in found if name and name not in self.labels.values()]
        return self if used else Columns(others + [None] * len(found), self.unused + unused, self.labels)

    def meanings(self) -> list[str]:
        pairs = zip(self.chosen, ALL_COLUMNS, strict=True)
        return [name if name == column else f"{name} as {column}" for name, column in pairs if name]


def choose_columns(path: Path, written: Sequence[str], form: ListFormat, calibrated: bool) -> Columns:
    """`written` are the headings as the file has them. Unless `calibrated`, it needs only `COLUMNS`."""
    names = {column_name(name): name.strip() for name in written if name.strip()}
    chosen: dict[str, str | None] = {}
    for column in ALL_COLUMNS:
        wanted = [form.columns[column]] if column in form.columns else _NAMES[column]
        chosen[column] = next((name for name in map(column_name, wanted) if name in names), None)
        if chosen[column] is None and column in form.required():
            raise InputError(
                f"{path} has no column {wanted[0]!r}; its columns are {', '.join(names)}. "
                f"`init` and `apply` take another name with {_OPTIONS[column]}"
                + (
                    ", or find the districts from the boundaries of --districts"
                    if column == "district_id"
                    else ""
                )
                + (
                    ". Devices that send straight to a broker or by HTTP need hubs: see --hubs"
                    if column == "gateway_id"
                    else ""
                )
            )
    chosen |= dict.fromkeys(set(traits.COLUMNS).intersection(map(column_name, form.columns.values())))
    if not any(chosen[name] for name in TERMS):
        chosen["calibrated_from"] = None
    elif calibrated:
        _refuse_vague(path, names, chosen)
    kept = [name for name in form.labels if not form.partial or label_heading(name) in names]
    labels = _chosen_labels(path, names, kept)
    used = *chosen.values(), *labels.values()
    return Columns(list(chosen.values()), [name for name in names if name not in used], labels)


def label_heading(label: str) -> str:
    """One under which the label's values cannot be taken for the sensors' own."""
    return f"label_{label}" if label in _HEADINGS else label


def _chosen_labels(path: Path, names: dict[str, str], wanted: Sequence[str]) -> dict[str, str]:
    labels = {
        name: label_heading(name) if label_heading(name) in names else name
        for name in filter(None, map(column_name, wanted))
    }
    if missing := [name for name, column in labels.items() if column not in names]:
        raise InputError(
            f"{path} has no column for the label {missing[0]!r}; its columns are {', '.join(names)}. "
            "Name those to keep with --labels, or none with --labels ''"
        )
    if len(labels) > LABELS_MAX:
        raise InputError(f"a site can have {LABELS_MAX} labels, not {len(labels)}")
    if unclear := [name for name in labels if "=" in name]:
        raise InputError(f"a label's name cannot have '=' in it; rename the column {unclear[0]!r}")
    return labels


def _refuse_vague(path: Path, names: dict[str, str], chosen: dict[str, str | None]) -> None:
    """`Gain` may be an antenna's, and `since` a date of installation. To take or skip them is to guess."""
    vague = [
        (names[name], _NAMES[name][0]) for name in ("gain", "offset") if chosen[name] == name != names[name]
    ]
    if not chosen["calibrated_from"]:
        vague += [(names[name], "calibrated_from") for name in _VAGUE_DATES if name in names]
    if vague:
        raise InputError(
            f"the column {vague[0][0]!r} of {path} may or may not be a calibration of the readings. "
            f"If it is, rename it {vague[0][1]}; if not, give it any other name"
        )
