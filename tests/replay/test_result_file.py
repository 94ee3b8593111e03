import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.publisher.town import make_layout, make_publisher, make_readings, reports
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.replay.scoring.result_file import read_results, timing_of
from vicinal.results.table import ResultTable
from vicinal.schema.csv import csv_head, csv_rows

CITY = make_layout().city
LAYOUT = Layout(CITY, len(CITY), Timing(600, 30))
WINDOW = 3_000_000
BLOCK = make_publisher(LAYOUT).first(WINDOW, reports(LAYOUT, make_readings(LAYOUT), window=WINDOW), [])
TABLE = ResultTable(LAYOUT).sensors(BLOCK, 0.95)
PLAIN = pa.Table.from_pylist(TABLE.to_pylist()).take(np.random.default_rng(0).permutation(len(TABLE)))
WRITERS = {
    "dictionaries.parquet": lambda path: pq.write_table(TABLE, path),
    "deltas.parquet": lambda path: pq.write_table(
        PLAIN, path, use_dictionary=False, column_encoding={"id": "DELTA_BYTE_ARRAY"}
    ),
    "sheet.CSV": lambda path: pyarrow.csv.write_csv(PLAIN, path),
}


@pytest.mark.parametrize("name", WRITERS)
def test_a_file_with_no_metadata_shows_its_timing_in_its_rows(name, tmp_path):
    path = tmp_path / name
    WRITERS[name](path)
    assert timing_of(path, None, None) == (Timing(600, 30), False)
    assert timing_of(path, 60, 2) == (Timing(60, 2), False)
    assert sum(map(len, read_results(path))) == len(TABLE)


def test_results_under_zero_show_the_period_and_averages_alone_do_not(tmp_path):
    frost = PLAIN.set_column(PLAIN.schema.get_field_index("mean"), "mean", pc.divide(PLAIN["mean"], -1000))
    pyarrow.csv.write_csv(frost, tmp_path / "all.csv")
    pyarrow.csv.write_csv(frost.filter(pc.field("stat") == "avg"), tmp_path / "averages.csv")
    assert timing_of(tmp_path / "all.csv", None, None) == (Timing(600, 30), False)
    assert timing_of(tmp_path / "averages.csv", None, None) == (Timing(600, 1), True)


def test_ids_come_back_from_an_export_as_they_were(tmp_path):
    ids = ["+436641", "-1", "=a", "@b", "'c", "d'"]
    table = PLAIN.slice(0, len(ids)).set_column(PLAIN.schema.get_field_index("id"), "id", pa.array(ids))
    (tmp_path / "export.csv").write_bytes(csv_head(table.schema) + csv_rows(table))
    assert next(read_results(tmp_path / "export.csv"))["id"].to_pylist() == ids
