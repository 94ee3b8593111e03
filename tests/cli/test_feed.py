"""The commands that `vicinal feed` prints."""

from types import SimpleNamespace

from tests.recording.folders import START_S, write
from vicinal.cli.commands import feed
from vicinal.core.timing import Timing
from vicinal.recording.tables.times import parse_time_s


def test_the_export_begins_with_the_window_that_holds_the_first_reading(tmp_path, monkeypatch, capsys):
    write(tmp_path, readings=f"time,sensor_id,value\n{START_S + 3},b,20\n")
    feeder = SimpleNamespace(timing=Timing(), play=lambda *_: SimpleNamespace(datagrams=0, overdue=0))
    monkeypatch.setattr("vicinal.live.field.feeder.Feeder", lambda *_: feeder)
    monkeypatch.setattr("vicinal.live.signals.interrupt_on_termination", lambda: None)
    feed.command(tmp_path, tmp_path)
    words = capsys.readouterr().out.split()
    assert parse_time_s(words[words.index("--from") + 1]) == START_S + int(words[words.index("--shift") + 1])
