"""The public page's files. Its data are scripts, so it also works from a disk or in a sandboxed frame."""

from collections.abc import Mapping
from pathlib import Path

import jinja2
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import vicinal.web
from vicinal.core.timing import HOUR_S
from vicinal.opendata.bands import Bands
from vicinal.opendata.package import LICENCE
from vicinal.opendata.settings import PublishSettings
from vicinal.opendata.shelf import PAGE, day_file
from vicinal.report.page import TITLES
from vicinal.site.files import safe_name
from vicinal.web.categories import floor_of

STATIC = Path(__file__).with_name("static")
VENDOR = Path(vicinal.web.__file__).with_name("static") / "vendor"
COPIED = [STATIC / "page.css", STATIC / "page.js", *sorted(VENDOR.glob("leaflet.*"))]
MEASURED, ESTIMATED, CORRECTED, DOUBTED, UNKNOWN = range(5)
"""What a value rests on. `page.js` has the words for each."""


class Page:
    def __init__(
        self,
        settings: PublishSettings,
        simulated: bool,
        bands: Bands,
        district_names: Mapping[str, str],
    ) -> None:
        self._settings, self._simulated = settings, simulated
        self._bands, self._names = bands, district_names

    def files(self, hour: pa.Table) -> dict[str, bytes]:
        """By name, each after those that it needs. `hour` has one hour's rows."""
        files = {f"{PAGE}/{path.name}": path.read_bytes() for path in COPIED}
        units = dict(zip(hour["kind"].to_pylist(), hour["unit"].to_pylist(), strict=True))
        order = list(self._bands)
        kinds = []
        for kind, unit in sorted(units.items(), key=lambda each: (*order, each).index(each)):
            name = f"{PAGE}/kind-{safe_name(kind).replace('+', '-')}.js"
            data = self._data(hour.filter(pc.field("kind") == kind), kind, unit)
            files[name] = b"show(" + msgspec.json.encode(data) + b");\n"
            kinds.append(
                {"name": kind, "title": TITLES.get(kind, kind.replace("_", " ").capitalize()), "file": name}
            )
        template = jinja2.Environment(autoescape=True, undefined=jinja2.StrictUndefined).from_string(
            (STATIC / "index.html").read_text("utf-8")
        )
        given = {"settings": self._settings, "simulated": self._simulated, "licence_file": LICENCE}
        given["day_file"] = (
            day_file(int(hour["window_start"][0].as_py().timestamp()), ".csv") if hour else None
        )
        return files | {"index.html": template.render(kinds=kinds, **given).encode()}

    def _data(self, rows: pa.Table, kind: str, unit: str) -> dict[str, object]:
        sensors, districts = (rows.filter(pc.field("scope") == scope) for scope in ("sensor", "district"))
        ids = districts["id"].to_pylist()
        where = {name: sensors[name].to_numpy().round(5).tolist() for name in ("lat", "lon")}
        where["district"] = pc.index_in(sensors["district_id"], districts["id"]).to_pylist()
        return {
            "kind": kind,
            "unit": unit,
            "end_s": rows["window_start"][0].as_py().timestamp() + HOUR_S,
            "indexes": list(self._bands.get((kind, unit), {}).items()),
            "sensors": _shown(sensors, unit) | where,
            "districts": _shown(districts, unit) | {"name": [self._names.get(each, each) for each in ids]},
        }


def _shown(rows: pa.Table, unit: str) -> dict[str, object]:
    """The corrected value where there is one, or else that as read. Rounding never narrows a bound.

    An hour is unknown if any part of it cannot be estimated. What was measured of it is still shown.
    """
    read, air = (
        np.array([rows[prefix + name].to_numpy() for name in ("mean", "lo", "hi")], float)
        for prefix in ("", "air_")
    )
    measured = rows["measured"].to_numpy()
    lacking = np.isnan(read[0]) & ~np.isnan(measured)
    read[:, lacking] = measured[lacking]
    failing = pc.equal(rows["air_reason"], "failing").fill_null(False).to_numpy()
    is_sensor = pc.equal(rows["scope"], "sensor").to_numpy()
    cases = {
        CORRECTED: ~np.isnan(air[0]),
        UNKNOWN: np.isnan(read[0]),
        DOUBTED: failing | (rows["suspect"].to_numpy() & is_sensor),
        MEASURED: ~np.isnan(measured),
    }
    basis = np.select(list(cases.values()), list(cases), ESTIMATED)
    mean, lo, hi = 10 * np.clip(np.where(basis == CORRECTED, air, read), floor_of(unit), np.inf)
    ends = np.where(lo == hi, mean.round(), [np.floor(lo), np.ceil(hi)])
    figures = dict(zip(("mean", "lo", "hi"), (np.vstack([mean.round(), ends]) / 10).tolist(), strict=True))
    suspect = rows["suspect"].to_numpy() & (basis != CORRECTED)
    return {
        "id": rows["id"].to_pylist(),
        "basis": basis.tolist(),
        "suspect": suspect.astype(int).tolist(),
        "lacking": (lacking & (basis == MEASURED)).astype(int).tolist(),
        **figures,
    }
