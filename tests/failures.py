"""Names each failed test at once, and keeps its output in a file, as a run may never reach its summary."""

import re
from pathlib import Path


class FailureLog:
    """A pytest plugin. A failed test's own folder, with its nodes' data and logs, stays under pytest's."""

    def __init__(self, folder: Path, terminal) -> None:
        self._folder, self._terminal = folder, terminal

    def pytest_runtest_logreport(self, report):
        if not report.failed:
            return
        path = self._folder / (re.sub(r"[^\w.-]+", "_", report.nodeid)[-200:] + ".txt")
        sections = (f"\n----- {title} -----\n{text}" for title, text in report.sections)
        self._folder.mkdir(parents=True, exist_ok=True)
        with path.open("a", encoding="utf-8", errors="backslashreplace") as file:
            file.write(f"{report.nodeid} ({report.when})\n{report.longreprtext}\n{''.join(sections)}\n")
        self._terminal.write_line(f"FAILED {report.nodeid}; its output is in {path}")
