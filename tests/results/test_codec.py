import base64
import json
import tracemalloc
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis.extra import numpy as arrays

from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, reports, seen_by_reader
from vicinal.core.errors import Damaged, VicinalError
from vicinal.results import codec
from vicinal.results.block import Parts
from vicinal.results.columns import pack, rounded_up, unpack, unpack_at, unpack_many
from vicinal.results.table import sensor_values

DTYPES = (
    arrays.floating_dtypes(endianness="<") | arrays.integer_dtypes(endianness="<") | arrays.boolean_dtypes()
)


def troubled_block(layout, loss=0.05):
    readings = make_readings(layout)
    readings[np.random.default_rng(0).random(readings.shape) < loss] = np.nan
    return make_publisher(layout, unknown_gateways=[0]).first(
        WINDOW, reports(layout, readings, without=(0, 3, 4)), []
    )


@settings(derandomize=True, deadline=None, max_examples=300)
@given(arrays.arrays(DTYPES, arrays.array_shapes(min_side=0, max_side=40, max_dims=2)))
def test_a_column_keeps_every_bit(array):
    back = unpack(pack(array))
    assert (back.dtype, back.shape, back.tobytes()) == (array.dtype, array.shape, array.tobytes())
    at = np.arange(array.size)[::-3]
    assert unpack_at(pack(array.ravel()), at).tobytes() == array.ravel()[at].tobytes()


@settings(derandomize=True, deadline=None, max_examples=300)
@given(arrays.arrays(DTYPES, arrays.array_shapes(max_side=20, min_dims=2, max_dims=3)))
def test_many_columns_unpack_together_as_each_does_alone(array):
    back = unpack_many([pack(each) for each in array])
    assert (back.dtype, back.shape, back.tobytes()) == (array.dtype, array.shape, array.tobytes())


def test_spreads_are_only_ever_rounded_up():
    values = (np.random.default_rng(0).normal(size=999) * np.logspace(-20, 20, 999)).astype(np.float32)
    rounded = rounded_up(np.append(values, 0))
    assert ((values <= rounded[:-1]) & (rounded[:-1] <= values + abs(values) / 128)).all()
    assert rounded[-1] == 0
    assert (rounded_up(rounded) == rounded).all()


def test_a_decoded_block_reads_and_revises_exactly_as_its_source():
    layout = make_layout(halo=4)
    block, publisher = troubled_block(layout), make_publisher(layout)
    encoded = codec.encode(block)
    decoded = codec.decode(*encoded)
    for confidence in (0.5, 0.93, 0.999):
        assert seen_by_reader(layout, decoded, confidence) == seen_by_reader(layout, block, confidence)
    assert codec.encode(decoded) == encoded
    for one, other in zip(decoded.evidence, block.evidence, strict=True):
        assert (one.targets.tolist(), one.sensors.tolist()) == (
            other.targets.tolist(),
            other.sensors.tolist(),
        )
    late = reports(layout, make_readings(layout), without=[4])
    assert codec.encode(publisher.revise(decoded, late)) == codec.encode(publisher.revise(block, late))


def test_a_few_rows_can_be_read_alone():
    layout = make_layout(gateways=20)
    block, rows = troubled_block(layout, loss=0.01), np.array([40, 0, 7, 200, 31, 40])
    few = codec.decode_sensors(codec.encode(block)[1], rows)
    for name in ("mean", "count", "reason", "suspect", "version", "sd", "shape"):
        np.testing.assert_array_equal(getattr(few, name), getattr(block.sensors, name)[rows])
    assert len(sensor_values(layout, block.sensors, 0.9, rows).lo) == len(rows)


def test_settled_and_unknown_blocks_are_small():
    layout = make_layout(gateways=100, each=50)
    readings = make_readings(layout) * np.random.default_rng(0).uniform(0.3, 2, (5000, 1)).astype(np.float32)
    publisher = make_publisher(layout, unknown_gateways=range(100))
    unknown = publisher.build(WINDOW, None, [], [])
    settled = publisher.build(WINDOW, unknown, reports(layout, readings), [])
    publisher.absorb(WINDOW, *unknown, [])
    filled_in = publisher.build(WINDOW - 100, None, [], [])
    late = reports(layout, readings, window=WINDOW - 100)
    assert sum(map(len, filled_in)) < 1500
    assert sum(map(len, publisher.build(WINDOW - 100, filled_in, late, []))) < 5 * 5000
    record = 25 * 100  # A live block also keeps a record of each silent gateway.
    assert sum(map(len, unknown)) < 1500 + record
    assert sum(map(len, settled)) < 5 * 5000 + record


def test_damage_and_later_formats_are_refused():
    summary, detail = codec.encode(troubled_block(make_layout()))
    flipped = detail[:200] + bytes([detail[200] ^ 1]) + detail[201:]
    for broken in (b"", detail[:-5], flipped, summary):
        with pytest.raises(Damaged):
            codec.decode(summary, broken)
    with pytest.raises(VicinalError, match=f"format {codec.FORMAT + 1}"):
        codec.decode_summary(bytes([codec.FORMAT + 1]) + summary[1:])


def test_a_block_stored_in_format_1_still_reads_the_same_and_can_be_revised():
    stored = json.loads(Path(__file__).with_name("block-format-1.json").read_text())
    layout, parts = make_layout(halo=4), tuple(map(base64.b64decode, stored["parts"]))
    seen = seen_by_reader(layout, parts, 0.93)
    for result in stored["results"]:
        row = seen[tuple(result[:4])]
        assert row["status"] == result[4]
        assert [row[name] for name in ("lo", "mean", "hi", "observed")] == pytest.approx(result[5:])
    revised = make_publisher(layout).build(WINDOW, parts, reports(layout, make_readings(layout)), [])
    assert {row["status"] for row in seen_by_reader(layout, revised).values()} == {"exact"}


def test_packed_sensors_state_about_the_memory_that_they_take():
    _, detail = codec.encode(troubled_block(make_layout()))
    tracemalloc.start()
    try:
        kept = [codec.PackedSensors(detail) for _ in range(200)]
        taken = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert 0.5 < sum(each.size for each in kept) / taken < 2


def test_a_block_for_export_has_a_format_of_level_2_and_the_same_results():
    block = troubled_block(layout := make_layout())
    heard = replace(block.summary.heard, missing=np.zeros((len(block.summary.heard.mean), 4), np.uint16))
    block = replace(block, summary=replace(block.summary, heard=heard), parts=Parts(*[np.ones(1, "u1")] * 8))
    exported = codec.for_export(*(stored := codec.encode(block)))
    assert [part[0] for part in (*stored, *exported)] == [6, 6, 5, 5]
    assert seen_by_reader(layout, decoded := codec.decode(*exported), 0.95) == seen_by_reader(
        layout, block, 0.95
    )
    assert not (decoded.parts or decoded.summary.heard) and codec.for_export(stored[0], b"")[1] == b""
