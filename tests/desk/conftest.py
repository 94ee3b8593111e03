"""A desk and its clerk, beside real nodes."""

import time
import uuid

import pytest

from tests.desk.office import ANA, new_bundle, open_desk, plain_rows, write_desk_settings
from tests.node.tier import Tier, until
from vicinal.admin.batches import Batch, apply_batch
from vicinal.desk import clerk
from vicinal.desk.clerk import Clerk
from vicinal.desk.requests import EditSensors, Mute
from vicinal.logbook.book import Logbook
from vicinal.logbook.settings import read_desk_settings
from vicinal.recording.row_changes import RowChange
from vicinal.site.site import Site
from vicinal.synth import make_city


class Office:
    """Four gateways of 50 sensors, so ten may be retired or muted in a day."""

    def __init__(self, root):
        self.root, self.tier = root, Tier(root / "site", city=make_city(4, 1))
        self.path, city = self.tier.site.path, self.tier.site.newest.city
        self.rows = plain_rows(city)
        self.home = city.district_ids[0]
        self.own = [name for name, row in self.rows.items() if row[1] == self.home]
        write_desk_settings(self.path, root / "store", district=self.home)
        self.desk, self.ahead_s = open_desk(new_bundle(self.path, root)), 0.0

    @property
    def site(self):
        return Site.open(self.path)

    def clerk(self, folder=None):
        book = Logbook.open(self.path, read_desk_settings(self.path))
        return Clerk(folder or self.path, book, lambda: time.time() + self.ahead_s)

    def edit(self, *rows, user=ANA):
        return self.desk.submit(user, uuid.uuid4().hex, EditSensors(reason="r", sensors=list(rows))).key

    def mute(self, user=ANA, **fields):
        return self.desk.submit(user, uuid.uuid4().hex, Mute(reason="r", hours=1, **fields)).key

    def move(self, sensor, step=1):
        return {"sensor_id": sensor, "lat": round(self.rows[sensor][3] + step * 1e-5, 6)}

    def add(self, name):
        gateway, district, _, lat, lon = self.rows[self.own[0]]
        return {
            "sensor_id": name,
            "gateway_id": gateway,
            "district_id": district,
            "kind": "pm25",
            "lat": lat,
            "lon": lon + 1e-4,
        }

    def finish(self, *keys, clerk=None):
        """Their lines, once none waits."""
        clerk = clerk or self.clerk()

        def lines():
            clerk.step()
            found = [self.desk.line(key) for key in keys]
            return all(line.state != "waiting" for line in found) and found

        return until(lines)

    def by_hand(self, *rows, mutes=()):
        changes = [RowChange({name: str(value) for name, value in row.items()}) for row in rows]
        apply_batch(self.site, Batch(changes, mutes, attended=True), print)


@pytest.fixture
def office(tmp_path, monkeypatch):
    monkeypatch.setattr(clerk, "RETRY_S", 0.5)
    made = Office(tmp_path)
    try:
        made.tier.start()
        made.finish(made.edit(made.move(made.own[-1])))
        yield made
    finally:
        made.tier.kill()
