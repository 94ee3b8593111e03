import msgspec
import numpy as np
import pytest

from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, report, reports
from vicinal.core.reports.report import decode_report
from vicinal.core.settings.configuration import CellConfiguration, SensorCalibration
from vicinal.results.table import district_values

LAYOUT = make_layout(districts=1)


def scaled(body, scale):
    sent = decode_report(body)
    covariance = (np.frombuffer(sent.covariance, "<f4") * np.float32(scale)).tobytes()
    return msgspec.msgpack.encode(msgspec.structs.replace(sent, covariance=covariance))


def published(scale=1.0, calibrations=()):
    """Gateway 0 misses half of its readings, and multiplies their covariances by `scale`."""
    publisher = make_publisher(LAYOUT)
    publisher.configuration = CellConfiguration(LAYOUT, calibrations=calibrations)
    for window in range(WINDOW - 30, WINDOW):
        bodies = reports(LAYOUT, make_readings(LAYOUT, window), window=window)
        publisher.absorb_block(publisher.first(window, bodies, []), [])
    readings = make_readings(LAYOUT)
    readings[LAYOUT.city.members[0], ::2] = np.nan
    body = scaled(report(LAYOUT, 0, readings), scale)
    block = publisher.first(WINDOW, [body, *reports(LAYOUT, readings, without=[0])], [])
    values = district_values(LAYOUT, block.summary.districts, 0.95)
    return values.hi - values.lo, publisher.warnings()


@pytest.mark.parametrize("scale", [1e-12, 1e-7, 1e6, 1e12])
def test_an_absurd_covariance_gives_way_to_the_centres_own_and_the_operator_is_told(scale):
    (honest, quiet), (width, warnings) = published(), published(scale)
    assert (width > 0.3 * honest).all()
    assert (width < np.array([3, 3, 3, 6]) * honest).all()
    assert quiet == []
    assert ["g000" in warning for warning in warnings] == [True]


def test_a_gain_scales_the_errors_too():
    city = LAYOUT.city
    gains = sorted(
        SensorCalibration(city.sensor_ids[i], 1, 0, 1.25) for i in range(len(city)) if city.kind[i] == 1
    )
    assert published(calibrations=tuple(gains))[0] / published()[0] == pytest.approx(
        [1, 1.25, 1, 1], rel=0.01
    )


def test_sensors_that_sit_at_their_floor_may_be_sure_of_it():
    publisher, readings = make_publisher(LAYOUT), np.zeros((len(LAYOUT.city), 10), np.float32)
    readings[:, 3] = np.nan
    for window in range(WINDOW, WINDOW + 3):
        bodies = [scaled(body, 1e-12) for body in reports(LAYOUT, readings, window=window)]
        publisher.absorb_block(publisher.first(window, bodies, []), [])
    assert publisher.warnings() == []
