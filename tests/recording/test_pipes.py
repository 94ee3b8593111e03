"""Commands that read a file more than once take a pipe too."""

import subprocess
import sys

import pytest

from tests.recording.importing import imported
from vicinal.site.site import Site

SENSORS = "sensor_id,gateway_id,district_id,kind,lat,lon\na,g,d,pm25,50,5\n"
PLACES = "place_id,lat,lon,populatio\nschool,50,5.001,300\n"


def vicinal(folder, arguments, piped):
    command = [sys.executable, "-m", "vicinal", *arguments.split()]
    return subprocess.run(command, cwd=folder, input=piped, capture_output=True, text=True)


@pytest.mark.parametrize("piped", ["sensors", "places"])
def test_init_reads_a_pipe_and_names_the_places_unused_columns(tmp_path, piped):
    texts = {"sensors": SENSORS, "places": PLACES}
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
    options = "--sensors sensors --places places".replace(f" {piped}", " /dev/stdin")
    done = vicinal(tmp_path, f"init site {options}", texts[piped])
    assert "are not used: populatio." in done.stdout, done.stderr
    made = Site.open(tmp_path / "site").newest
    assert (list(made.city.sensor_ids), made.places.ids) == (["a"], ("school",))


def test_a_piped_file_is_imported_and_its_piped_results_are_read(tmp_path):
    readings = "time,sensor_id,lat,lon,pm\n2025-07-01T10:00:00Z,a,50,5,9\n"
    assert not vicinal(tmp_path, "import /dev/stdin --out out --pm25 pm", readings).stderr
    assert imported(tmp_path) == [("a", "01 10:00", 9)]
    piped = vicinal(tmp_path, "score out /dev/stdin", text := "window_start,scope\n1,sensor\n")
    (tmp_path / "pipe.csv").write_text(text)
    saved = vicinal(tmp_path, "score out pipe.csv", "")
    assert piped.returncode == saved.returncode and piped.stderr[-20:] == saved.stderr[-20:]


def test_a_device_is_refused_by_name(tmp_path):
    done = vicinal(tmp_path, "init site --sensors /dev/null", "")
    assert (done.returncode, done.stderr) == (
        2,
        "vicinal: /dev/null is a terminal or a device; give a file, or a pipe\n",
    )
