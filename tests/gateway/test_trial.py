"""A spool of release 0.1.0 names no site, so its age must tell whether it is a trial's."""

import time

import msgspec
import pytest

from tests.gateway.centre import Centre
from vicinal.core.reports.report import Outcome
from vicinal.core.timing import Timing
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool import read_spool
from vicinal.gateway.spool.records import OutcomeRecord, ReportRecord, pack
from vicinal.gateway.spool.trial import set_trial_aside


@pytest.mark.parametrize(("began_s", "dated", "kept"), [(-60, True, 0), (0, True, 2), (-60, False, 2)])
def test_it_is_set_aside_whole_if_a_node_answered_before_the_site_began(tmp_path, began_s, dated, kept):
    centre, notices = Centre(tmp_path, Timing()), Notices("g")
    file = centre.file if dated else msgspec.structs.replace(centre.file, enrolled_s=0)
    (centre.data / "spool").mkdir(parents=True)
    for window in (file.timing.window_at(time.time() + after_s) for after_s in (-600, 7200)):
        answer = OutcomeRecord(0, Outcome.STORED, max(time.time() + began_s, file.timing.close_s(window)))
        record = pack(ReportRecord(window, 7, True, b"report", b"")) + pack(answer)
        (centre.data / f"spool/{window // 360}.spool").write_bytes(b"\xc1VS1" + record[4:])
    set_trial_aside(centre.data, file, notices)
    assert len(read_spool(centre.data)) == kept
    assert len(list(centre.data.glob("spool-of-trial/*"))) == 2 - kept and bool(notices.current()) == (
        not kept
    )
