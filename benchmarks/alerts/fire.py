"""A whole city, live, with a fire, broken sensors, an outage and a node down, and a real Alertmanager.

    python -m benchmarks.alerts.fire FOLDER [--gateways 800] [--seed 0]

It takes 20 minutes, and uses only `vicinal init`, `up` and `feed`. What Alertmanager showed is checked
against the nodes' record, and against the air as sound sensors would have read it. Exits 1 on a failure.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import datetime
from pathlib import Path

import numpy as np

from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage
from vicinal.recording.writer import write_recording
from vicinal.site.site import Site
from vicinal.synth.scenarios import build
from vicinal.synth.stage import adjacent_gateways
from vicinal.synth.weather import Fault, Release
from vicinal.synth.world import World

MINUTES = 20
FIRE_S, DARK_S, BROKEN_S, KILL_S = (240, 420), (200, 500), 60, 270
BROKEN_SHARE = 0.1
DEADLINE_S = 15
SMOKE = {rule.name: rule for rule in DEFAULT_RULES if rule.kind == "pm25"}


def script(gateways, seed):
    """A fire beside an outage, and a tenth of the furthest district's sensors stuck at 900."""
    calm = build("calm", gateways, MINUTES, seed)
    city, start_s = calm.city, calm.start_s
    where, pm25 = calm.world.xy_m @ [1, 1j], city.kind == Kind.PM25
    dark = adjacent_gateways(city, max(1, gateways // 40), seed)
    live = np.flatnonzero(~np.isin(city.gateway, dark))
    origin = where[live[np.abs(where[live] - where[np.isin(city.gateway, dark)].mean()).argmin()]]
    fire = Release(Kind.PM25, origin, start_s + FIRE_S[0], start_s + FIRE_S[1], 700, 500, rise_s=30)
    upwind = ((where - origin) * calm.world.air.wind_m_s.conjugate()).real
    far = city.district[np.where(pm25, upwind, np.inf).argmin()]
    members = np.flatnonzero(pm25 & (city.district == far))
    broken = np.random.default_rng(seed).choice(
        members, max(1, int(BROKEN_SHARE * len(members))), replace=False
    )
    faults = [Fault(int(sensor), start_s + BROKEN_S, calm.end_s, stuck_at=900.0) for sensor in broken]
    outages = [Outage("gateway", city.gateway_ids[g], *(start_s + s for s in DARK_S), True) for g in dark]
    source = replace(calm, world=World(city, seed, sources=[fire], faults=faults), outages=outages)
    return (
        source,
        World(city, seed, sources=[fire]),
        city.district_ids[far],
        {city.sensor_ids[i] for i in broken},
    )


def true_averages(source, sound):
    """For each district, its 5-minute average of PM2.5 at each window's close."""
    city, found = source.city, {}
    for place, name in enumerate(city.district_ids):
        sensors = np.flatnonzero((city.kind == Kind.PM25) & (city.district == place))
        means = sound.readings(sensors, source.start_s, 60 * MINUTES).mean(0).reshape(-1, 10).mean(1)
        found[name] = np.array([means[max(0, end - 30) : end].mean() for end in range(1, len(means) + 1)])
    return found


def get(url):
    with urllib.request.urlopen(url, timeout=10) as answer:
        return json.load(answer)


def play(folder, stack):
    """Returns the shift, when Alertmanager first showed each alert, its last list, and the nodes' record."""

    def start(*command, **options):
        process = stack.enter_context(subprocess.Popen([*map(str, command)], text=True, **options))
        stack.callback(process.terminate)
        return process

    vicinal, site = (sys.executable, "-m", "vicinal"), folder / "site"
    subprocess.run([*vicinal, "init", site, "--sensors", folder / "recording/sensors.csv"], check=True)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    (site / "alerts.toml").write_text(f'alertmanagers = ["http://{address}"]')
    (folder / "am.yml").write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
    program = shutil.which("prometheus-alertmanager") or "alertmanager"
    options = f"--config.file={folder}/am.yml --storage.path={folder}/am --web.listen-address={address}"
    start(program, *options.split(), "--cluster.listen-address=", stderr=subprocess.DEVNULL)
    up, ready = start(*vicinal, "up", site, "--gateways-per-process", 20, stdout=subprocess.PIPE), 0
    while ready < 3:
        ready += "is ready" in next(up.stdout)
    feed = start(*vicinal, "feed", site, folder / "recording", stdout=subprocess.PIPE)
    shift_s = next(int(line.split()[1]) for line in feed.stdout if line.startswith("shift_s"))
    kill_s, shown, firing = time.time() + KILL_S, {}, []
    while feed.poll() is None:
        if kill_s < time.time():
            os.killpg(json.loads((site / "data/pids.json").read_text())["nodes"]["n1"], signal.SIGKILL)
            kill_s = float("inf")
        with suppress(OSError):
            firing = get(f"http://{address}/api/v2/alerts")
        for alert in firing:
            key = (alert["annotations"].get("id"), alert["labels"]["severity"] == "warning")
            shown.setdefault(key, (time.time(), alert))
        time.sleep(0.2)
    return shift_s, shown, firing, get(Site.open(site).reader_urls()[1] + "/v1/alerts?limit=1000")


def late_messages(records, shown):
    """Prints the delays."""
    delays = {}
    for record in records:
        for step in (step for step in record["steps"] if step["event"] in ("warned", "opened", "notice")):
            shown_s = shown.get((record["id"], step["event"] == "warned"), [np.inf])[0]
            delays[record["id"], step["event"]] = shown_s - datetime.fromisoformat(step["time"]).timestamp()
    print(f"{len(delays)} messages; median and most delay: {np.percentile([*delays.values()], [50, 100])} s")
    return [f"{key} took {delay_s:.1f} s" for key, delay_s in delays.items() if delay_s > DEADLINE_S]


def wrong_levels(records, truth, start_s):
    """A district that is 10% over for a minute must be told of, and one that stays 10% under must not."""
    for district, averages in truth.items():
        for name, rule in SMOKE.items():
            ours = [each for each in records if (each["rule"], each["district"]) == (name, district)]
            alerts, over = [each for each in ours if each["type"] == "alert"], averages > 1.1 * rule.threshold
            if ours or over.any():
                first_s = min(
                    (datetime.fromisoformat(r["steps"][0]["time"]).timestamp() for r in ours), default=np.inf
                )
                crossed_s = start_s + 10 * ((averages >= rule.threshold).argmax() + 1)
                told = ", ".join("-".join(step["event"] for step in each["steps"]) for each in ours)
                print(f"{name} {district}: peak {averages.max():.0f}, {first_s - crossed_s:+.0f} s: {told}")
            if over.sum() > 6 and not ours:
                yield f"nothing was told of {name} in {district}"
            if alerts and averages.max() < 0.9 * rule.threshold:
                yield f"a false {name} alert in {district}"
            for alert in (each for each in alerts if each["state"] == "cleared"):
                if (
                    averages[int(datetime.fromisoformat(alert["closed"]).timestamp() - start_s) // 10 - 1]
                    >= rule.threshold
                ):
                    yield f"a false all-clear of {name} in {district}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--gateways", type=int, default=800)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    source, sound, far, broken = script(options.gateways, options.seed)
    options.folder.mkdir(parents=True)
    write_recording(source, source.windows(Timing()), Timing(), options.folder / "recording")
    truth = true_averages(source, sound)
    with ExitStack() as stack:
        shift_s, shown, firing, answer = play(options.folder, stack)
    still_open = answer["open"] + answer["warnings"] + answer["notices"]
    records = still_open + [each for each in answer["past"] if each["type"] != "correction"]
    failures = [*late_messages(records, shown), *wrong_levels(records, truth, source.start_s + shift_s)]
    named = {name for each in records if each["type"] == "notice" for name in each["steps"][0]["suspects"]}
    print(f"Notices named {len(named)} sensors, {len(named & broken)} of the {len(broken)} broken in {far}")
    failures += ["no notice named the broken sensors"] * (not named & broken)
    ids = {alert["annotations"]["id"] for alert in firing if "id" in alert["annotations"]}
    failures += [
        f"Alertmanager and the nodes differ on {name}" for name in ids ^ {each["id"] for each in still_open}
    ]
    hazards = (alert["labels"] for _, alert in shown.values() if alert["labels"]["alertname"] in SMOKE)
    failures += [f"{labels} looks real" for labels in hazards if labels.get("simulated") != "true"]
    print("\n".join(failures) or "Passed")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
