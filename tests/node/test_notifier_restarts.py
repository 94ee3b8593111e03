"""The senders read when the disk was restored as they start, so they start again once that changes."""

import asyncio

from tests.site.cities import grid_city
from verification.simulation.loop import VirtualLoop
from vicinal.node.alerting.notifier import Notifier
from vicinal.site.provisioning.create import create_site
from vicinal.storage.maintenance.restoration import is_restored, note_restoration


def test_senders_learn_that_an_empty_disk_has_come_to_count_as_restored(tmp_path, monkeypatch):
    site, starts = create_site(tmp_path / "site", grid_city(4)), []
    (site.path / "alerts.toml").write_text('webhooks = ["http://127.0.0.1:9/hook"]\n')

    async def dispatch(_):
        starts.append(is_restored(tmp_path))
        await asyncio.Event().wait()

    async def story():
        unused = dict.fromkeys(("now_s", "newest", "call", "read_outages", "background"))
        delivering = asyncio.create_task(Notifier(site, "n1", tmp_path, **unused)._deliver())
        await asyncio.sleep(60)
        note_restoration(tmp_path, 0.0)
        await asyncio.sleep(60)
        delivering.cancel()

    monkeypatch.setattr(Notifier, "_dispatch", dispatch)
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())
    assert starts == [False, True]
