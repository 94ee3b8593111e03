"""The files that describe the open data: its lists, its licence, and its Frictionless data package."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import PurePosixPath
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.opendata import hours
from vicinal.opendata.settings import PublishSettings
from vicinal.opendata.shelf import DAY_SUFFIXES, MEDIA, day_file
from vicinal.quality.source import Published
from vicinal.recording.tables.table import column_name

PACKAGE, LATEST, LICENCE = "datapackage.json", "latest.geojson", "LICENCE.txt"
HOURS_SCHEMA = "hours.schema.json"
SENSORS, DISTRICTS = "sensors.csv", "districts.csv"


def lists(source: Published, labels: Sequence[str]) -> dict[str, pa.Table]:
    """Today's sensors and districts, by the name of each file. Gateways' ids are left out."""
    sensors = source.listed.select(["id", "kind", "district", "lat", "lon", "role", "reading_period_s"])
    sensors = sensors.rename_columns({"id": "sensor_id", "district": "district_id"})
    for name in dict.fromkeys(map(column_name, labels)):
        heading = f"label_{name}" if name in sensors.schema.names else name
        sensors = sensors.append_column(heading, source.label_column(name))
    ids = source.network.district.unique().sort()
    names = pa.array(map(source.site.district_names.get, ids.to_pylist()), pa.string())
    return {SENSORS: sensors, DISTRICTS: pa.table({"district_id": ids, "name": names})}


def plain_rows(table: pa.Table) -> list[dict[str, Any]]:
    """Ready for JSON."""

    def plain(column: pa.ChunkedArray) -> pa.ChunkedArray:
        if pa.types.is_timestamp(column.type):
            return pc.strftime(column.cast(pa.timestamp("s", "UTC")), "%Y-%m-%dT%H:%M:%SZ")
        if column.type == pa.float32():  # Through text, 12.3 stays 12.3 as it widens.
            return column.cast(pa.string()).cast(pa.float64())
        return column

    return list(pa.table(list(map(plain, table.columns)), table.schema.names).to_pylist())


def geojson(hour: pa.Table) -> bytes:
    """A point for each sensor and kind."""
    rows = plain_rows(hour.filter(pc.field("scope") == "sensor").drop_columns("scope"))
    features = [
        {
            "type": "Feature",
            "geometry": {"type": "Point", "coordinates": [row.pop("lon"), row.pop("lat")]},
            "properties": row,
        }
        for row in rows
    ]
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})


def licence(settings: PublishSettings) -> bytes:
    lines = [
        settings.title,
        "",
        f"These data are offered under the licence {settings.licence}:",
        settings.terms_url,
    ]
    if settings.publisher:
        lines += ["", f"Publisher: {settings.publisher}"]
    return "".join(f"{line}\n" for line in lines).encode()


def hours_schema() -> bytes:
    meanings = {name: column.meaning for name, column in hours.COLUMNS.items()}
    return msgspec.json.format(msgspec.json.encode(_table_schema(hours.SCHEMA, meanings)))


def descriptor(
    settings: PublishSettings,
    simulated: bool,
    tables: Mapping[str, pa.Table],
    days: Iterable[int],
    latest: bool,
) -> bytes:
    """It has no sizes or hashes, so it stays true while a file is replaced."""
    resources = [_resource(name, _table_schema(table.schema, {})) for name, table in tables.items()]
    if latest:
        resources.append(_resource(LATEST) | {"description": "Every sensor's last whole hour"})
    for day_s in days:
        resources += (
            _resource(day_file(day_s, suffix), HOURS_SCHEMA if suffix == ".csv" else None)
            for suffix in DAY_SUFFIXES
        )
    package: dict[str, Any] = {
        "name": "sensor-readings",
        "title": settings.title,
        "description": ("Simulated data. " if simulated else "")
        + "Hourly values of sensors and districts, in a CSV and a Parquet file for each day of UTC. "
        "A day's files are written again when late readings arrive.",
        "licenses": [{"name": settings.licence, "path": settings.terms_url}],
        "resources": [_resource(LICENCE), *resources],
    }
    if settings.publisher:
        package["contributors"] = [{"title": settings.publisher, "role": "publisher"}]
    return msgspec.json.encode(package)


def _resource(path: str, schema: object = None) -> dict[str, object]:
    file = PurePosixPath(path)
    described = {"path": path, "format": file.suffix[1:], "mediatype": MEDIA[file.suffix].partition(";")[0]}
    tabular = {"type": "table", "encoding": "utf-8", "schema": schema} if schema else {"type": "file"}
    return {"name": file.name.lower().replace(".", "-"), **described, **tabular}


def _table_schema(schema: pa.Schema, meanings: Mapping[str, str]) -> dict[str, object]:
    types = {"string": "string", "bool": "boolean", "int64": "integer", "float": "number", "double": "number"}
    return {
        "fields": [
            {"name": field.name, "type": types.get(str(field.type), "datetime")}
            | ({"description": meanings[field.name]} if field.name in meanings else {})
            for field in schema
        ]
    }
