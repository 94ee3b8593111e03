import signal
import subprocess
import sys

import psutil
import pytest

from tests.live.waiting import eventually, gone
from vicinal.live.supervisor import Job, Supervisor

PARENT = """
import sys, time, signal
from pathlib import Path
from vicinal.live.supervisor import Job, Supervisor
supervisor = Supervisor([Path(sys.argv[1])])
stubborn = "import os, signal; signal.signal(15, signal.SIG_IGN); os.spawnlp(0, 'sleep', 'sleep', '60')"
supervisor.start([
    Job("forked", "time:sleep", [60], "/dev/null"),
    Job("paused", "time:sleep", [60], "/dev/null"),
    Job("stubborn", "vicinal.live.supervisor:run_python", ["-c", stubborn], "/dev/null"),
])
supervisor.signal(["paused"], signal.SIGSTOP)
print(flush=True)
time.sleep(60)
"""


@pytest.fixture
def supervisor():
    supervisor = Supervisor()
    yield supervisor
    supervisor.close()


def test_a_killed_job_stays_dead_until_it_is_started_again(supervisor):
    jobs = [Job(name, "time:sleep", [60], "/dev/null") for name in "ab"]
    supervisor.start(jobs)
    before = supervisor.job_states().pids
    supervisor.signal(["a"], signal.SIGKILL)
    assert supervisor.job_states().pids == {"b": before["b"]}
    assert supervisor.job_states().exits == {"a": -signal.SIGKILL}
    supervisor.start(jobs)
    after = supervisor.job_states()
    assert after.pids["a"] != before["a"]
    assert (after.pids["b"], after.exits) == (before["b"], {})


def test_a_failure_is_logged_and_counted(supervisor, tmp_path):
    supervisor.start([Job("bad", "math:sqrt", [-1], str(tmp_path / "log"))])
    assert eventually(lambda: supervisor.job_states().exits) == {"bad": 1}
    assert "ValueError" in (tmp_path / "log").read_text()


def test_nothing_outlives_a_parent_that_is_killed_outright(tmp_path):
    leftover = tmp_path / "listing"
    leftover.touch()
    with subprocess.Popen([sys.executable, "-c", PARENT, leftover], stdout=subprocess.PIPE) as parent:
        try:
            parent.stdout.readline()
            eventually(lambda: len(psutil.Process(parent.pid).children(recursive=True)) == 5)
            family = psutil.Process(parent.pid).children(recursive=True)
        finally:
            parent.kill()
    eventually(lambda: gone(family))
    assert not leftover.exists()
