"""One real gateway on a virtual clock, whose reports a real publisher turns into blocks."""

import time
from collections import Counter

from tests.gateway.pole import Pole
from tests.gateway.street import check_report, make_file
from tests.publisher.town import make_publisher
from vicinal.core.reports.report import Outcome
from vicinal.core.reports.reportcheck import RosterFacts
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.stamper import Stamper
from vicinal.recording.sensors import read_sensor_list
from vicinal.results import codec

LIST = """sensor_id,gateway_id,district_id,kind,lat,lon,role,reading_period_s,reading_type,gain,offset,\
calibration_humidity
ours,g,d,pm25,50,4,,,,,,
ref,g,d,pm25,50.001,4,evidence,3600,mean_end,,,
meter,g,d,noise,50.002,4,evidence,900,mean_start,,,
pa,g,d,pm25,50.003,4,evidence,600,mean_start,0.524,5.75,-0.0862
pa,g,d,humidity,50.003,4,evidence,600,mean_start,,,
quick,g,d,pm25,50.004,4,,,,0.524,5.75,-0.0862
quick,g,d,humidity,50.004,4,,,,,4,
"""


def epa(reading, humidity):
    return 0.524 * reading - 0.0862 * humidity + 5.75


def read_list(folder, text=LIST):
    (folder / "sensors.csv").write_text(text)
    return read_sensor_list(folder / "sensors.csv")


class Pipeline(Pole):
    def __init__(self, folder, monkeypatch, timing, text=LIST):
        super().__init__(folder, monkeypatch, timing)
        listed = read_list(folder, text)
        self.layout = Layout(listed.city, len(listed.city), timing)
        self.publisher = make_publisher(self.layout)
        self.publisher.configuration = CellConfiguration(self.layout, calibrations=listed.calibrations)
        self.file, self.blocks, self.serials = make_file(listed.city.roster(0), timing), {}, Counter()
        self.start()
        self.prove()

    def give(self, *readings):
        """Each is an id, a kind, a time and a value. Returns the causes for which any were dropped."""
        message = Readings.of(time.time(), readings, stampers=[Stamper.SENSOR] * len(readings))
        taken = self.intake.take(message, time.time(), kept=True)
        self.run(12 + self.file.timing.window_s)
        return [cause for _, cause in taken.job.drops]

    def _deliver(self):
        self.prove()
        while entries := self.core.outbox.due(64, time.time(), set()):
            for entry in entries:
                check_report(
                    entry.report, RosterFacts.of(self.file.roster), self.file.timing, self.layout.kinds
                )
                before = self.blocks.get(entry.window)
                self.blocks[entry.window] = self.publisher.build(entry.window, before, [entry.report] * 2, [])
                self.serials[entry.window] += 1
            self.core.spool.settle([(entry, Outcome.STORED) for entry in entries], self.true_s)
        assert not self.publisher.errors.total()

    def block_before(self, end_s):
        return codec.decode(*self.blocks[self.file.timing.window_at(end_s - 1)])
