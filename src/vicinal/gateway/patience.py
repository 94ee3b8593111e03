"""Keeps `Receipt.patience_s` across a restart, so that a large site can start all at once.

A gateway's file has the figure only as it was at enrolment, and files of 0.3.3 and earlier have none.
"""

from pathlib import Path

from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices


class KeptPatience:
    """It is in whole seconds, so the gateways of a small site never write it."""

    def __init__(self, data_dir: Path, default_s: int, notices: Notices) -> None:
        self._memo: Memo[int] = Memo(data_dir / "patience", int, notices)
        self.seconds = default_s if (kept_s := self._memo.read()) is None else kept_s

    def keep(self, patience_s: float) -> None:
        if (seconds := round(patience_s) if patience_s > 0 else 0) != self.seconds:
            self.seconds = seconds
            self._memo.write(seconds)
