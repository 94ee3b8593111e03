"""Real processes, sockets and disks, in real time. Short windows keep it quick."""

import json
import signal
import subprocess
import sys

import psutil
import pytest

from tests.live.waiting import eventually, gone
from vicinal.client import Client
from vicinal.core.timing import Timing
from vicinal.live import demo
from vicinal.live.scenario import Story
from vicinal.recording.folder import Recording
from vicinal.replay.scorer import Scorer
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth import make_city
from vicinal.testing.bench import run as bench
from vicinal.testing.bench.display import describe
from vicinal.testing.bench.fault import Fault

pytestmark = pytest.mark.live
VICINAL = [sys.executable, "-m", "vicinal"]


@pytest.mark.loaded
def test_an_outage_and_a_killed_node_break_no_promise(tmp_path):
    trial = bench.Trial(gateways=40, minutes=0.9, reads=50, fault=Fault.KILL, window_s=3, history=40)
    result = bench.run(trial, tmp_path)
    outcome = result.outcome
    assert outcome.broken == [], describe(result)
    assert outcome.waits["sensor"].count == 18
    assert outcome.revised > 0
    assert {(score.scope, score.kind) for score in outcome.scores if score.estimates} == {
        (scope, kind) for scope in ("sensor", "district") for kind in ("temperature", "pm25", "noise")
    }
    assert outcome.reads["district"].latency.count > 1000
    for name in ("wait_p99_s", "wait_max_s", "coverage_min", "read_p99_s", "central_core_s_per_window"):
        assert result.flat()[name] > 0


@pytest.mark.loaded
def test_light_gateways_with_radio_loss_break_no_promise_through_a_stall(tmp_path, monkeypatch):
    """The late gateway's silence outlasts the stall at both ends, or there might be nothing to revise.

    The stall begins amid a window's reports, but idle cores may yet publish that window first.
    So it lasts a window longer than usual, and holds up the next one for over 20 s too.
    """
    monkeypatch.setattr("vicinal.live.scenario.PEAK_S", 0.02)
    monkeypatch.setattr("vicinal.live.scenario.STALL_S", 23)
    trial = bench.Trial(40, 1.8, reads=20, fault=Fault.STALL, window_s=3, history=40, light=True)
    result = bench.run(trial, tmp_path)
    assert result.outcome.broken == [], describe(result)
    assert result.outcome.wait_max_s > 20 > result.flat()["recovered_s"]
    assert (result.gateway.processes, result.outcome.revised > 0) == (1, True)
    assert len(result.stored_by_window_s) == 36 and min(result.stored_by_window_s) < 3


@pytest.mark.loaded
def test_flapping_gateways_are_estimated_and_then_exact(tmp_path):
    result = bench.run(bench.Trial(40, 0.4, reads=0, window_s=3, history=40, loss=0, flap=0.1), tmp_path)
    flat, story = result.flat(), Story.load(tmp_path)
    flapping = story.flapping(Site.open(tmp_path).plans[0].city.gateway_ids)
    flaps = sum(len(flapping.get(number, ())) for number in range(story.windows))
    assert (flat["broken"], flat["overloaded"]) == ([], 0), describe(result)
    assert flaps > 10 and flat["revised"] > 40 * flaps
    assert 0 < flat["intake_core_s_per_window"] < flat["central_core_s_per_window"]


def test_the_demo_shows_estimates_a_warning_an_alert_and_the_replacements(tmp_path):
    lines = []
    before = set(psutil.Process().children(recursive=True))
    demo.run(tmp_path, 40, 0, 0, 0, lines.append, window_s=3)
    during, _, after = "\n".join(lines).partition("under higher versions")
    assert any(line.split()[0::3][:2] == ["sensor", "partial"] for line in during.splitlines() if line)
    replaced = [line.split() for line in after.split("\n\n")[0].splitlines() if line.startswith("  sensor")]
    assert [(row[3], row[4] == row[5], row[-1]) for row in replaced] == [("exact", True, "2")]
    assert 0 < during.index(">>> WARNING") < during.index(">>> ALERT")
    assert set(psutil.Process().children(recursive=True)) <= before


@pytest.fixture
def up(tmp_path):
    """Starts `vicinal up` on a new site of this city. Gives the site and the process."""
    started = []

    def start(city):
        site = create_site(tmp_path / "site", city, timing=Timing(2))
        started.append(subprocess.Popen([*VICINAL, "up", site.path], stdout=subprocess.PIPE, text=True))
        next(line for line in started[0].stdout if "is ready" in line)
        return site, started[0]

    yield start
    for process in started:
        process.kill()
        process.communicate()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_up_lists_its_processes_and_leaves_none_behind(up, ending):
    site, process = up(make_city(4))
    listing = site.path / "data" / "pids.json"
    pids = json.loads(listing.read_text())
    assert len({*pids["nodes"].values(), *pids["gateways"].values()}) == 7
    family = psutil.Process(process.pid).children(recursive=True)

    again = subprocess.run([*VICINAL, "up", site.path], capture_output=True, text=True, check=False)
    assert (again.returncode, "already up" in again.stderr) == (2, True)

    psutil.Process(pids["gateways"].pop("g01")).kill()
    eventually(lambda: json.loads(listing.read_text()) == pids)
    process.send_signal(ending)
    assert process.wait() == (-signal.SIGKILL if ending == signal.SIGKILL else 0)
    eventually(lambda: gone(family))
    assert not listing.exists()


def test_a_fed_device_of_several_kinds_is_published_under_each(up, tmp_path):
    kinds, folder = {"pm25": 12.0, "humidity": 55.0, "no2": 31.0}, tmp_path / "recording"
    folder.mkdir()
    rows = [f"box,g,d,{kind},51.5,0.1" for kind in kinds]
    (folder / "sensors.csv").write_text("\n".join(["sensor_id,gateway_id,district_id,kind,lat,lon", *rows]))
    rows = [f"{1_800_000_000 + s},box,{kind},{value}" for s in range(4) for kind, value in kinds.items()]
    (folder / "readings.csv").write_text("\n".join(["time,sensor_id,kind,value", *rows]))
    site, _ = up(Recording.open(folder).city)

    fed = subprocess.run([*VICINAL, "feed", site.path, folder], capture_output=True, text=True, check=True)
    start_s = 1_800_000_002 + int(fed.stdout.partition("shift_s ")[2].split()[0])
    with Client.for_site(site.path) as client:

        def published():
            rows = client.window(start_s, scope="sensor", stat="avg", wait=15).to_pylist()
            return {row["kind"]: row["mean"] for row in rows if row["status"] == "exact"}

        eventually(lambda: published() == kinds)


def test_a_fed_recording_is_published_as_its_shift_says(up, tmp_path):
    folder = tmp_path / "recording"
    subprocess.run([*VICINAL, "synth", "radio", folder, "--gateways", "4", "--minutes", "0.5"], check=True)
    recording = Recording.open(folder)
    outages = [
        ("gateway", "g00", 3, 11, "true"),
        ("gateway", "g01", 4, 12, "false"),
        ("sensor", recording.city.sensor_ids[-1], 5, 14, "true"),
    ]
    rows = [f"{t},{i},{recording.start_s + a},{recording.start_s + b},{late}" for t, i, a, b, late in outages]
    (folder / "outages.csv").write_text("\n".join(["target,id,start,end,late", *rows]))
    recording = Recording.open(folder)
    site, _ = up(recording.city)

    fed = subprocess.run([*VICINAL, "feed", site.path, folder], capture_output=True, text=True, check=True)
    shift_s = int(fed.stdout.partition("shift_s ")[2].split()[0])
    scorer = Scorer(recording, Timing(2))
    with Client.for_site(site.path) as client:
        for start_s in reversed(range(recording.start_s, recording.end_s, 2)):
            scorer.collect(client.window(start_s + shift_s, wait=15), shift_s)
    assert [broken for broken in scorer.check_all().broken if broken.promise != "coverage"] == []
