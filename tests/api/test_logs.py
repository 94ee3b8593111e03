import logging

from vicinal.core.process import start_logging

UNCLAIMED = "Future exception was never retrieved\nfuture: <Future finished>"


def test_a_reader_that_hangs_up_in_the_handshake_is_no_error(caplog, monkeypatch):
    log = logging.getLogger("asyncio")
    monkeypatch.setattr(log, "filters", [])
    monkeypatch.setattr(logging, "basicConfig", lambda **_: None)
    start_logging("n1")
    log.error(UNCLAIMED, exc_info=ConnectionResetError())
    log.error(UNCLAIMED, exc_info=ValueError())
    log.error("Task exception was never retrieved", exc_info=ConnectionResetError())
    assert [record.exc_info[0] for record in caplog.records] == [ValueError, ConnectionResetError]
    assert caplog.messages[1].startswith("Task")
