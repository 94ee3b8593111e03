"""`vicinal replay --alerts` and `vicinal test-alert`."""

import asyncio

import pyarrow.parquet as pq
from typer.testing import CliRunner

from tests.alerts.receivers import Hook
from tests.alerts.site import make_site
from vicinal.cli.main import build

RULES = '[[rules]]\nname = "mild"\nkind = "temperature"\nthreshold = -50\naverage_s = 10\nduration_s = 30\n'


def run(*arguments):
    return CliRunner().invoke(build(["synth", "replay", "test_alert"]), list(map(str, arguments)))


def test_a_replay_writes_each_level_as_it_was_told(tmp_path):
    folder = tmp_path / "city"
    assert run("synth", "calm", folder, "--gateways", 4, "--minutes", 1).exit_code == 0
    (folder / "alerts.toml").write_text(RULES)
    done = run("replay", folder, "--out", tmp_path / "out.parquet", "--alerts", tmp_path / "alerts.parquet")
    assert done.exit_code == 0, done.output
    rows = pq.read_table(tmp_path / "alerts.parquet").to_pylist()
    first = [row for row in rows if row["district"] == rows[0]["district"]]
    assert {row["rule"] for row in first} == {"heat", "extreme-heat", "smoke", "dense-smoke", "mild", "dark"}
    assert [row["level"] for row in first if row["rule"] == "mild"] == ["warning"] * 2 + ["alert"] * 4
    assert {row["level"] for row in first if row["rule"] == "dense-smoke"} == {"none"}
    same = run("replay", folder, "--out", tmp_path / "out.parquet", "--alerts", tmp_path / "out.parquet")
    assert "choose another name for --alerts" in str(same.exception)


def test_a_test_alert_says_which_receivers_took_it(tmp_path):
    site, _ = make_site(tmp_path)
    assert "lists no" in str(run("test-alert", site.path).exception)

    async def story():
        hook = Hook()
        async with hook.server:
            (site.path / "alerts.toml").write_text(f'webhooks = ["{hook.url}", "{hook.url}/gone"]')
            done = await asyncio.to_thread(run, "test-alert", site.path)
        assert (done.exit_code, [each["event"] for each in hook.accepted]) == (1, ["test"])
        assert "accepted" in done.output and "it answered 404" in done.output

    asyncio.run(story())
