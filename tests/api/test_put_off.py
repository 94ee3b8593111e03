"""A revision that cannot be read, as when the archive's store is down, holds up no other in the feed."""

import pytest

from tests.api.rig import Rig, Stream, W
from tests.api.samples import mark
from vicinal.api.feed import sse
from vicinal.api.query.coordinator import Coordinator
from vicinal.core.errors import Unavailable
from vicinal.replication.store import SPAN

OLD, RECENT = W, W + SPAN


@pytest.fixture
def unreadable(monkeypatch):
    windows, read = set(), Coordinator.window

    async def window(self, cell, window, detail=False):
        if window in windows:
            raise Unavailable("the store is down")
        return await read(self, cell, window, detail)

    monkeypatch.setattr(Coordinator, "window", window)
    monkeypatch.setattr(sse, "HEARTBEAT_S", 0.05)
    monkeypatch.setattr(sse, "PUT_OFF_S", 0.05)
    return windows


def event_of(stream, wanted):
    while mark(event := stream.results()) != wanted:
        pass
    return event


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("partial", [False, True])
def test_later_revisions_come_meanwhile_and_it_stays_owed(tmp_path, unreadable, partial, resumes):
    query = f"scope=sensor&id=s10&partial={str(partial).lower()}"
    with Rig(tmp_path / "site") as rig:
        rig.publish([OLD, OLD + 1, RECENT, RECENT + 1])
        with Stream(rig, query) as stream:
            stream.results()
        rig.publish([OLD, OLD + 1, RECENT], seed=1)
        unreadable.update([OLD, OLD + 1])
        with Stream(rig, query, cursor=stream.cursor) as stream:
            event = event_of(stream, (RECENT, 2))
            assert event.get("unavailable") == (["d/0", "d/1", "d/2"] if partial else None)
            rig.publish([RECENT + 2])
            event_of(stream, (RECENT + 2, 1))
            stream.event()
            if not resumes:
                unreadable.clear()
                event_of(stream, (OLD, 2))
                assert not event_of(stream, (OLD + 1, 2)).get("unavailable")
        if resumes:
            unreadable.clear()
            with Stream(rig, query, "n2", stream.cursor) as stream:
                event_of(stream, (OLD, 2))
                event_of(stream, (OLD + 1, 2))
