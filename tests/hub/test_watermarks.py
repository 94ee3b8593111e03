"""A hub's word that it has finished a window ends the nodes' wait, so it must have that window's readings."""

from tests.hub.world import world_of
from vicinal.core.timing import FOREVER
from vicinal.hub.twins import COPYING_S_MAX, Feed


def test_a_wiped_hub_finishes_no_window_until_it_has_copied_its_twins_recent_readings(monkeypatch):
    world = world_of()
    world.publish("d0", pm25=5, time=world.now_s)
    world.run(1)
    (hub := world.hubs["h1"]).kill(wipe=True)
    hub.start()
    with monkeypatch.context() as slow_link:
        slow_link.setattr(Feed, "catching_up", lambda self, _, state: self.frame([], state))
        world.run(COPYING_S_MAX + 3)
        assert hub.core.agenda.passed() == FOREVER
    world.run(3)
    assert world.window - 2 <= hub.core.agenda.passed() < world.window
