"""Hazards and faults at the few quick sensors of a town whose others send every several minutes."""

import numpy as np
import pytest

from tests.alerts.fleet import Fleet, verdicts
from vicinal.core.settings.rules import DEFAULT_RULES

HEAT, SMOKE = DEFAULT_RULES[0], DEFAULT_RULES[2]


class SlowTown(Fleet):
    """The first of each gateway's four sensors is quick. It starts a minute after a round of the others."""

    def __init__(self, rule=SMOKE, air=12, gateways=8, every_s=300, quick=None):
        super().__init__(rule, gateways, each=4)
        self.quick = list(range(0, 4 * gateways, 4)) if quick is None else quick
        self._beat = np.where(np.isin(self.sensor, self.quick), 10, every_s), 10 * self.window
        self.air = air
        self.read(every_s // 10 + 7)

    def read(self, windows, level=np.nan, at=()):
        return self.run(windows, np.where(np.isin(self.sensor, at), level, self.air), *self._beat)

    @property
    def suspects(self):
        return self.summary.suspects.row.tolist()

    def is_told(self, district="d0"):
        """Whether a warning, an alert or a notice is open."""
        return any(track.alert for track in self.states[-1].tracks if track.district == district)

    def has_opened(self):
        return "opened" in self.story() + self.story("d1")


def test_four_quick_sensors_that_break_in_turn_open_nothing():
    town = SlowTown(gateways=12, quick=[0, 12, 24, 44])
    for broken in range(1, 5):
        town.read(30, 3000, town.quick[:broken])
    assert town.suspects == town.quick and not town.story() + town.story("d1")


@pytest.mark.parametrize(("quick", "broken"), [(5, 2), (8, 3)])
def test_known_suspects_lend_no_gateways_to_as_many_new_faults_while_others_stay_sound(quick, broken):
    town = SlowTown(quick=[0, 12, 16, 28, 4, 24, 8, 20][:quick])
    town.read(30, 3000, town.quick[:broken])
    town.read(20, 3000, town.quick[: 2 * broken])
    assert town.suspects == sorted(town.quick[: 2 * broken]) and not town.story() + town.story("d1")


def test_two_quick_sensors_that_break_beside_two_known_suspects_open_nothing():
    town = SlowTown(gateways=12, quick=[0, 12, 24, 44])
    town.read(30, 3000, town.quick[:2])
    states = town.read(60, 3000, town.quick)
    assert "over" not in verdicts(states) + verdicts(states, 1)
    assert town.suspects == town.quick and not town.has_opened()


@pytest.mark.parametrize(("rule", "air", "level"), [(SMOKE, 12, 3000), (HEAT, 25, 31)])
def test_quick_sensors_that_break_at_once_stay_suspect_once_the_slow_ones_have_sent(rule, air, level):
    town = SlowTown(rule, air, quick=[0, 4, 8, 12])
    town.read(29, level, town.quick)
    for _ in range(30):
        town.read(1, level, town.quick)
        assert town.suspects == town.quick


@pytest.mark.parametrize(("rule", "air", "level"), [(SMOKE, 12, 160), (HEAT, 28, 42)])
def test_old_readings_do_not_outvote_a_hazard_over_half_the_town(rule, air, level):
    town = SlowTown(rule, air, every_s=600)
    states = town.read(16, level, range(16))
    assert town.is_told()
    states += town.read(44, level, range(16))
    assert "under" not in verdicts(states[15:]) and town.story()[0] == "warned"
    assert not town.suspects and "opened" not in town.story("d1")


def test_smoke_at_the_first_sensors_that_it_reaches_is_told_before_the_slow_ones_send():
    town = SlowTown(gateways=16)
    town.read(3, 400, range(8))
    assert town.suspects == [0, 4]
    assert "under" not in verdicts(town.read(10, 400, range(32))[3:]) and town.is_told()


def test_known_suspects_do_not_keep_smoke_from_being_believed():
    town, broken = SlowTown(), [0, 12, 16, 28]
    for count in range(1, 5):
        town.read(15, 3000, broken[:count])
    town.air = 160
    assert "under" not in verdicts(town.read(20, 3000, broken)[12:]) and set(town.suspects) <= set(broken)


def test_quick_sensors_that_break_at_once_among_sound_ones_are_suspect():
    town, broken = SlowTown(gateways=16), [0, 20, 40, 60]
    town.read(20, 3000, broken)
    assert town.suspects == broken and not town.story() + town.story("d1")


def test_the_quick_sensors_of_half_the_town_are_not_believed_if_they_read_as_dead_ones_do():
    town = SlowTown(air=200)
    town.read(10, 0, town.quick[:4])
    assert town.suspects == town.quick[:4]


def test_smoke_over_the_whole_town_is_believed_at_quick_sensors_that_stand_in_clusters():
    town = SlowTown(gateways=16, quick=[s for s in range(64) if s // 4 in (0, 5, 10, 15)])
    town.read(10, 160, town.sensor)
    assert not town.suspects and town.story()[0] == "warned"


@pytest.mark.parametrize("count", [1, 2, 3])
def test_smoke_is_not_under_at_four_quick_sensors_of_which_some_are_broken(count):
    town = SlowTown(gateways=4)
    town.read(30, 3000, broken := town.quick[:count])
    town.air = 160
    states = town.read(20, 3000, broken)
    assert set(town.suspects) <= set(broken) or count == 3
    for district in (0, 1):
        assert "under" not in verdicts(states[12:], district) and town.is_told(f"d{district}")


@pytest.mark.parametrize("crossing", [0, 1], ids=["at once", "in turn"])
def test_a_round_that_agreed_with_a_suspect_does_not_refute_the_smoke_that_follows(crossing):
    town = SlowTown(air=20, quick=[0, 4, 12, 16, 28])
    town.read(19)
    town.read(3, 400, town.quick[:3])
    town.read(3)
    assert town.suspects == town.quick[:3]
    town.read(crossing, 400, town.quick[:3])
    town.air = 400
    assert "under" not in verdicts(town.read(20)[6:]) and not town.suspects


def test_smoke_is_believed_at_five_quick_sensors_beside_two_stuck_ones_and_a_wild_one():
    town = SlowTown(air=20)
    wild, stuck = town.quick[:1], [8, 20]
    town.read(30, 3000, wild)
    town.air = np.where(np.isin(town.sensor, stuck), 20, 400)
    assert "under" not in verdicts(town.read(20, 3000, wild)[6:])
    assert set(town.suspects) <= {*wild, *stuck}


def test_quick_sensors_that_read_nothing_do_not_make_broken_ones_a_majority():
    town = SlowTown(air=20)
    town.read(63, 0.4, dead := town.quick[4:7])
    town.air = np.where(np.isin(town.sensor, dead), 0.4, 20)
    town.read(15, 3000, town.quick[:4])
    assert town.suspects == town.quick[:7] and not town.story() + town.story("d1")


def test_haze_at_its_peers_does_not_excuse_a_broken_sensor():
    town = SlowTown(gateways=16, every_s=600)
    town.air = np.where(town.gateway < 8, 35, 12)
    town.read(4)
    town.read(20, 900, [0, 4])
    assert town.suspects == [0, 4] and not town.story()


@pytest.mark.parametrize(("quick_s", "spread_s"), [(10, 10), (30, 0)])
def test_broken_sensors_are_not_believed_for_good_if_the_others_send_at_other_times(quick_s, spread_s):
    town = Fleet(SMOKE, gateways=8, each=4)
    quick = town.sensor % 4 == 0
    broken = quick & (town.gateway < 4)
    beat = (
        np.where(quick, quick_s, 300),
        10 * town.window + np.where(quick, 10, spread_s * (7 * town.sensor % 30)),
    )
    town.run(100, 12, *beat)
    town.run(30, np.where(broken, 900, 12), *beat)
    for _ in range(30):
        town.run(1, np.where(broken, 900, 12), *beat)
        assert town.summary.suspects.row.tolist() == np.flatnonzero(broken).tolist()


@pytest.mark.parametrize("gateways", [8, 4])
def test_four_neighbouring_quick_sensors_that_break_at_once_open_nothing(gateways):
    town = SlowTown(gateways=gateways)
    town.read(10, 3000, town.quick[:4])
    assert town.suspects == town.quick[:4] or gateways == 4
    town.read(50, 3000, town.quick[:4])
    assert town.suspects == town.quick[:4] and not town.has_opened()


@pytest.mark.parametrize(("rule", "air", "level"), [(SMOKE, 12, 3000), (HEAT, 30, 50)])
@pytest.mark.parametrize("quick_s", [10, 30])
def test_every_quick_sensor_may_break_at_once_and_open_nothing(rule, air, level, quick_s):
    town = Fleet(rule, gateways=8, each=4)
    quick = town.sensor % 4 == 0
    beat = np.where(quick, quick_s, 900), 10 * town.window
    town.run(97, air, *beat)
    states = town.run(100, np.where(quick, level, air), *beat)
    assert "over" not in verdicts(states) + verdicts(states, 1) and town.story()[0] == "warned"


def test_smoke_over_a_slow_town_warns_at_once_and_opens_an_alert_after_the_next_round():
    town = SlowTown(every_s=600)
    town.air = 400
    town.read(6)
    assert town.story() == ["warned"]
    assert "under" not in verdicts(town.read(47)) and town.story() == ["warned"]
    town.read(14)
    assert town.story() == ["warned", "opened"]


def test_a_few_slow_sensors_hold_back_no_alert_in_a_town_of_quick_ones():
    town = SlowTown(every_s=600, quick=[s for s in range(32) if s % 4])
    town.air = 400
    town.read(12)
    assert town.story() == ["warned", "opened"]


def test_smoke_at_only_two_quick_sensors_is_not_under():
    town = SlowTown(gateways=4)
    assert "under" not in verdicts(town.read(20, 400, range(8))[10:]) and town.is_told()


def test_a_slow_suspect_keeps_its_district_undecided_between_its_readings():
    town = SlowTown(every_s=600)
    town.read(62, 3000, [1])
    assert set(verdicts(town.read(55, 3000, [1]))) == {"undecided"} and town.is_told()


def test_old_readings_do_not_say_under_where_the_districts_own_results_are_far_over():
    town = SlowTown(air=20, gateways=12, every_s=600, quick=[0, 4, 8, 12, 16])
    town.air = 400
    assert "under" not in verdicts(town.read(30)[12:], district=1) and town.is_told("d1")
