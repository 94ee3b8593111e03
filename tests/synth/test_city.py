import numpy as np
import pytest
from scipy.spatial import KDTree

from vicinal.core.errors import InputError
from vicinal.synth import adjacent_gateways, make_city
from vicinal.synth.city import REMOTE_DISTRICT


@pytest.mark.parametrize("gateways", [4, 5, 15, 16, 61])
@pytest.mark.parametrize("seed", [0, 1, -3])
def test_every_gateway_and_district_has_every_kind(gateways, seed):
    city = make_city(gateways, seed)
    assert (len(set(city.sensor_ids)), len(city.gateway_ids)) == (50 * gateways, gateways)
    for group, ids in (city.gateway, city.gateway_ids), (city.district, city.district_ids):
        assert len(np.unique(group * 3 + city.kind)) == 3 * len(ids)


def test_the_full_city_is_uneven():
    city = make_city(800, 1)
    sizes = np.bincount(city.district)
    assert sizes.max() > 10 * sizes.min()
    assert 0.1 < np.mean([len(set(city.district[members])) > 1 for members in city.members]) < 0.9
    nearby = KDTree(city.xy_m).query_ball_point(city.xy_m[::20], 400, return_length=True)
    assert np.quantile(nearby, 0.9) > 2.5 * np.quantile(nearby, 0.1)
    remote = city.district == city.district_index[REMOTE_DISTRICT]
    assert KDTree(city.xy_m[~remote]).query(city.xy_m[remote])[0].min() > 4000


def test_a_substation_serves_60_adjacent_gateways():
    city = make_city(800, 2)
    hole = adjacent_gateways(city, seed=2)
    masts = np.array([city.xy_m[members].mean(axis=0) for members in city.members])
    distance = np.linalg.norm(masts - masts[hole[0]], axis=1)
    assert len(hole) == 60
    assert distance[hole].max() <= np.delete(distance, hole).min() + 1


@pytest.mark.parametrize("gateways", [3, 250_001])
def test_sizes_past_the_limits_are_refused(gateways):
    with pytest.raises(InputError, match="4 to 250,000"):
        make_city(gateways)


@pytest.mark.parametrize("gateways", [4, 300])
@pytest.mark.parametrize("each", [1, 8, 200])
def test_a_city_has_the_sensors_a_gateway_that_were_asked_for(gateways, each):
    city = make_city(gateways, sensors_per_gateway=each)
    assert (len(city), len(city.gateway_ids)) == (gateways * each, gateways)


@pytest.mark.parametrize(("gateways", "each"), [(100, 0), (100, 501), (250_000, 50)])
def test_a_city_past_the_limits_is_refused(gateways, each):
    with pytest.raises(InputError, match="a synthetic city has"):
        make_city(gateways, sensors_per_gateway=each)
