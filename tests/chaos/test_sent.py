"""What the record says that a gateway sent."""

from tests.gateway.pole import ROSTER
from tests.gateway.street import make_file, make_readings
from vicinal.core.reports.report import Outcome
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.testing.chaos.history import ACKNOWLEDGED, POSTED, Sent, note_reports, sent_by


def test_an_acknowledged_report_stays_in_it_though_a_power_cut_takes_it_from_the_spool(tmp_path):
    file = make_file(ROSTER)
    close = Aggregator(file.roster, file.timing, file.kind_table).close
    stored, unanswered = (close(window, make_readings(ROSTER, file.timing.readings)) for window in (7, 8))
    note_reports(tmp_path, POSTED, [stored, unanswered], 91.0)
    for time_s in 92.0, 95.0:
        note_reports(tmp_path, ACKNOWLEDGED, [stored], time_s)
    assert sent_by("g", tmp_path) == [Sent("g", 7, stored, Outcome.STORED, 92.0, True, 91.0)]
