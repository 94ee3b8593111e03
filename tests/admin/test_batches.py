"""`apply --changes`, and the batches that it is made of."""

import csv
import gc
from random import Random

import pytest

from tests.admin.copies import NOW_S, Operator, edit
from vicinal.admin import batches
from vicinal.admin.batches import Answer, Batch, MuteChange, Outcome, apply_batch
from vicinal.admin.request import Request
from vicinal.cli import listing
from vicinal.cli.changes import apply_changes
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.settings.configuration import District
from vicinal.recording.list_writer import write_sensor_list
from vicinal.recording.row_changes import RowChange
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

HEADINGS = "sensor_id,gateway_id,district_id,kind,lat,lon,gain,offset,calibrated_from,street\n"
HUBS = "127.0.0.1:9441", "127.0.0.1:9442"
NO_NAMES = (None,) * 6


def listed(gateway_of):
    """Three districts side by side, each with eight devices of two kinds."""
    return HEADINGS + "".join(
        f"s{n},{gateway_of(n)},d{n // 8},{kind},50.00{n % 8},4.0{n // 8}{n % 3},{terms},,street {n // 4}\n"
        for n in range(24)
        for kind, terms in (("pm25", "1.5,2" if n % 2 else ","), ("temperature", ","))
    )


SITES = {
    "gateways": lambda n: f"g{n // 4}",
    "hubs": lambda n: "",
    "mixed": lambda n: "" if n % 8 < 4 else f"g{n // 4}",
}


class Editor(Operator):
    def __init__(self, root, monkeypatch, sort="gateways", districts=None, text=None, **options):
        self.root = root
        monkeypatch.setattr(gc, "disable", lambda: None)
        (root / "first.csv").write_text(text or listed(SITES[sort]))
        given = self.read(root / "first.csv", DEFAULT_KINDS)
        contents = Contents(given.city, None, given.calibrations, districts, labels=given.labels)
        made = create_site(root / "first", contents, hubs=() if sort == "gateways" else HUBS, **options)
        super().__init__(root, made)
        monkeypatch.setattr(batches, "apply", self._apply_batch)

    def read(self, path, kinds):
        return listing.read_listing(path, None, NO_NAMES, ["street"], {}, kinds, hubs=True)

    def _apply_batch(self, site, request, say):
        say(self.apply(self.first, **vars(request)))
        return None if self.site.newest.number == site.newest.number else self.site.newest

    @property
    def site(self):
        return Site.open(self.first)

    def change(self, text, capsys, **options):
        """The answer to each row, by its number."""
        (path := self.root / "changes.csv").write_text(text)
        capsys.readouterr()
        is_whole = apply_changes(self.site, path, None, NO_NAMES, Request(**options))
        lines = (line for line in capsys.readouterr().out.splitlines() if line.startswith("row "))
        answers = {int(line.split()[1].rstrip(":")): line.partition(": ")[2] for line in lines}
        assert is_whole == (not any(each.startswith("refused") for each in answers.values()))
        return answers

    def batch(self, *rows, **options):
        changes = [RowChange(cells, cells.pop("action", "")) for cells in rows]
        return apply_batch(self.site, Batch(changes, **options), print)

    def export(self):
        newest, path = self.site.newest, self.root / "export.csv"
        write_sensor_list(path, newest.city, newest.calibrations, newest.labels, self.site.shared.kinds)
        return path

    def rows(self):
        """The last row of each sensor."""
        with self.export().open() as file:
            return {(row["sensor_id"], row["kind"]): row for row in csv.DictReader(file)}

    def check_as_whole_list(self):
        """The rows have made just what the list's reader makes of the outcome."""
        path = self.export()
        said = self.apply(self.first, sensors=lambda kinds: self.read(path, kinds), dry_run=True)
        assert "Nothing to change" in said
        assert self.read(path, DEFAULT_KINDS).labels == self.site.newest.labels


@pytest.fixture(params=SITES)
def any_site(request, tmp_path, monkeypatch):
    return Editor(tmp_path, monkeypatch, request.param), SITES[request.param]


@pytest.fixture
def editor(tmp_path, monkeypatch):
    return Editor(tmp_path, monkeypatch)


def test_each_row_changes_only_what_it_gives_and_a_bad_one_refuses_no_other(any_site, capsys):
    editor, gateway_of = any_site
    before = editor.rows()
    text = (
        "sensor_id,action,kind,gateway_id,district_id,lat,lon,gain,street\n"
        f"new,,pm25; noise,{gateway_of(0)},d0,50.0011,4.001,,Low Road\n"
        "s1,move,,,,50.0019,4.0011\n"
        "s2,,,,,91,4\n"
        "s3,,pm25,,,,,0.5\n"
        "s4,retire\n"
        "s5,Retire,temperature\n"
        "s6,,,,,,,,-\n"
        "s7,,humidity\n"
        "typo,,,,,50.001,4.001\n"
        "s8,,,,,4.01,50.001\n"
        "s9,,,,D1\n"
        "s10,discard\n"
        "s11,,,,,,,2\n"
        "s12,,pm25,,,,,0\n"
        "s13,,,,,,,,,too,many\n"
        "s14,add,pm25,,,50.0001,4.01\n"
        "s15,,pm25,,,,,1.5\n"
    )
    answers = editor.change(text, capsys)
    taken = {row: answer for row, answer in answers.items() if not answer.startswith("refused")}
    assert taken == {
        2: "added",
        3: "changed: position",
        5: "changed: calibration",
        6: "retired",
        7: "retired",
        8: "changed: labels",
        9: "added",
        18: "unchanged",
    }
    reasons = "off the globe", "not listed", "swapped", "one spelling", "action must", "for one kind"
    reasons += "gain above zero", "has 11 cells", "already listed"
    assert all(reason in answers[row] for row, reason in zip((4, *range(10, 18)), reasons, strict=True))
    after = editor.rows()
    assert after.keys() - before.keys() == {("new", "pm25"), ("new", "noise"), ("s7", "humidity")}
    assert before.keys() - after.keys() == {("s4", "pm25"), ("s4", "temperature"), ("s5", "temperature")}
    differing = {
        (*key, column): cell
        for key in before.keys() & after.keys()
        for column, cell in after[key].items()
        if cell != before[key][column]
    }
    assert differing == {("s3", "pm25", "gain"): "0.5"} | {
        (name, kind, column): cell
        for kind in ("pm25", "temperature")
        for name, column, cell in (("s1", "lat", "50.0019"), ("s1", "lon", "4.0011"), ("s6", "street", ""))
    }
    assert after["s7", "humidity"]["lat"] == before["s7", "pm25"]["lat"]
    editor.check_as_whole_list()

    number, again = editor.site.newest.number, editor.change(text, capsys)
    assert all(again[row] == "unchanged" for row in taken if row != 7)
    assert editor.site.newest.number == number == 2


def test_the_exported_list_changes_nothing(any_site, capsys):
    editor, _ = any_site
    dated = "sensor_id,kind,gain,calibrated_from\ns1,pm25,2,2026-01-01\ns1,pm25,3,2099-01-01\n"
    assert set(editor.change(dated, capsys).values()) == {"changed: calibration"}
    assert set(editor.change(editor.export().read_text(), capsys).values()) == {"unchanged"}


def test_a_calibration_replaces_those_that_have_begun_since_its_date(editor, capsys):
    def terms():
        return [(each.gain, each.offset) for each in editor.site.newest.calibrations if each.sensor == "s1"]

    headings = "sensor_id,kind,gain,offset,calibrated_from\n"
    editor.change(headings + "s1,pm25,2,5,2026-01-01\ns1,pm25,3,,2099-01-01\n", capsys)
    assert terms() == [(1.5, 2), (2, 5), (3, 5)]
    editor.change(headings + "s1,pm25,4\n", capsys)
    assert terms() == [(4, 5), (3, 5)]
    editor.change(headings + "s1,pm25,-,-\n", capsys)
    assert terms() == [(1, 0), (3, 5)]
    editor.check_as_whole_list()


def test_a_date_alone_or_an_unclear_number_is_refused(editor, capsys):
    answers = editor.change("sensor_id,kind,calibrated_from,gain\ns1,pm25,2026-01-01\n", capsys)
    assert "needs a gain" in answers[2]
    answers = editor.change("sensor_id;kind;gain\ns1;pm25;1,250\ns3;pm25;2\ns5;pm25;2,500\n", capsys)
    assert ["thousands" in each for each in answers.values()] == [True, False, True]


def test_a_row_that_needs_a_recut_waits_for_one(tmp_path, monkeypatch, capsys):
    editor = Editor(tmp_path, monkeypatch, sensors_max=16)
    text = "sensor_id,district_id,lat\ns0,d2\ns1,,50.0015\n"
    answers = editor.change(text, capsys)
    assert "--recut" in answers[2] and answers[3] == "changed: position" and editor.site.newest.edit
    assert editor.batch({"sensor_id": "s0", "district_id": "d2"}).rows[0].outcome == Outcome.NEEDS_OPERATOR
    assert editor.change(text, capsys, recut=True) == {2: "changed: district", 3: "unchanged"}
    assert not editor.site.newest.edit


def test_only_the_rows_that_overfill_or_empty_a_cell_are_left_out(tmp_path, monkeypatch):
    editor = Editor(tmp_path, monkeypatch, sensors_max=16)
    like = {"kind": "pm25", "gateway_id": "g0", "district_id": "d0", "lat": "50", "lon": "4"}
    added = [like | {"sensor_id": f"new{at}"} for at in range(5)]
    retired = [{"sensor_id": f"s{at}", "action": "retire"} for at in range(16, 24)]
    taken = [each.is_taken for each in editor.batch(*retired, *added).rows]
    assert taken == [True] * 7 + [False] + [True] * 3 + [False] * 2


def test_a_full_gateway_refuses_only_the_rows_past_its_limit(tmp_path, monkeypatch):
    full = "".join(f"f{at},full,d0,pm25,50,4.00{at % 10}\n" for at in range(712))
    editor = Editor(tmp_path, monkeypatch, text=listed(SITES["gateways"]) + full)
    rows = ({"sensor_id": f"s{at}", "kind": "pm25", "gateway_id": "full"} for at in range(2))
    first, second, other = editor.batch(*rows, {"sensor_id": "s9", "lat": "50"}).rows
    assert first.is_taken and other.is_taken and "too many" in second.detail


def test_the_last_sensor_of_a_district_that_a_rule_names_stays(editor):
    rule = "[[rules]]\nname = 'warm'\nkind = 'temperature'\nthreshold = 30\ndistricts = ['d0']\n"
    (editor.first / "alerts.toml").write_text(rule)
    editor.apply(editor.first)
    *others, last = editor.batch(*({"sensor_id": f"s{at}", "action": "retire"} for at in range(8))).rows
    assert all(each.is_taken for each in others) and "rule warm" in last.detail


def test_the_sites_last_sensor_stays(any_site):
    *others, last = any_site[0].batch(*({"sensor_id": f"s{at}", "action": "retire"} for at in range(24))).rows
    assert all(each.is_taken for each in others) and "at least one sensor" in last.detail


def test_a_moved_sensor_takes_the_district_whose_boundary_holds_it(tmp_path, monkeypatch, capsys):
    def strip(west):
        return [[[(west, 49.99), (west + 0.01, 49.99), (west + 0.01, 50.01), (west, 50.01), (west, 49.99)]]]

    districts = {f"d{at}": District(f"d{at}", strip(3.996 + at / 100)) for at in range(3)}
    editor = Editor(tmp_path, monkeypatch, "hubs", districts)
    answers = editor.change(
        "sensor_id,kind,lat,lon\ns0,,50,4.01\nnew,pm25,50,4.02\nfar,pm25,50,4.2\n", capsys
    )
    rows = editor.rows()
    assert [rows[name, "pm25"]["district_id"] for name in ("s0", "new")] == ["d1", "d2"]
    assert "no district's boundary" in answers[4]


def test_devices_go_between_gateways_and_hubs(tmp_path, monkeypatch, capsys):
    editor = Editor(tmp_path, monkeypatch, "mixed")
    answers = editor.change("sensor_id,gateway_id\ns0,g1\ns4,-\n", capsys)
    assert set(answers.values()) == {"changed: gateway"}
    assert [editor.rows()[name, "pm25"]["gateway_id"] for name in ("s0", "s4")] == ["g1", ""]
    editor.check_as_whole_list()


def test_a_site_with_no_hubs_needs_a_gateway_for_each(editor, capsys):
    assert "gateway_id is empty" in editor.change("sensor_id,gateway_id\ns4,-\n", capsys)[2]


def test_rows_leave_the_folders_settings_and_outdate_its_whole_list(editor, capsys):
    edit(editor.first, lateness_days=3)
    editor.change("sensor_id,action\ns0,retire\n", capsys)
    assert editor.site.shared.lateness_days == 35
    with pytest.raises(InputError, match="may be older"):
        editor.apply(editor.first, sensors=lambda kinds: editor.read(editor.root / "first.csv", kinds))
    assert "lateness_days: 3" in editor.apply(editor.first)


def test_a_dry_run_answers_and_changes_nothing(editor, capsys):
    assert editor.change("sensor_id,action\ns0,retire\n", capsys, dry_run=True) == {2: "retired"}
    assert editor.site.newest.number == 1


def test_an_unattended_batch_has_mutes_and_a_vet_and_adds_no_gateway(editor):
    def north_only(_, answer):
        districts = {each.district for side in (answer.before, answer.after) for each in side.values()}
        return None if districts <= {"d0"} else Answer(Outcome.REFUSED, "not yours")

    mutes = [
        MuteChange("sensor", "s1", "insect", NOW_S + 600),
        MuteChange("sensor", "nobody", "insect", NOW_S + 600),
        MuteChange("gateway", "g0"),
    ]
    rows = [{"sensor_id": "s0", "lat": "50.1"}, {"sensor_id": "s9", "lat": "50"}]
    rows += [{"sensor_id": "s2", "gateway_id": "g9"}, {"sensor_id": "s3", "lat": "50"}]
    answers = editor.batch(*rows, mutes=mutes, vet=north_only)
    assert [each.outcome for each in answers.rows] == ["refused", "refused", "needs_operator", "changed"]
    assert [each.outcome for each in answers.mutes] == ["added", "refused", "unchanged"]
    assert answers.edit == editor.site.newest.name
    assert [each.id for each in editor.site.shared.mutes] == ["s1"]
    assert editor.batch(mutes=mutes[:1]) == ([], [Answer(Outcome.UNCHANGED)], None)
    assert editor.batch(mutes=[MuteChange("sensor", "s1")]).mutes[0].outcome == "retired"
    assert all(each.end_s <= NOW_S for each in editor.site.shared.mutes)


@pytest.mark.parametrize("seed", range(2))
def test_any_run_of_rows_gives_what_a_plain_model_does(any_site, seed, capsys):
    (editor, gateway_of), random = any_site, Random(seed)
    columns = "gateway_id", "district_id", "lat", "gain", "street"
    model = {key: {name: row.get(name, "") for name in columns} for key, row in editor.rows().items()}
    for _ in range(6):
        lines = []
        for _ in range(8):
            key, like = (f"s{random.randrange(40)}", "pm25"), random.randrange(24)
            cells = (
                gateway_of(like),
                f"d{like // 8}",
                f"50.00{random.randint(1, 9)}",
                f"{like}.5",
                f"at {like}",
            )
            given = dict(zip(columns, cells, strict=True))
            if key in model and random.random() < 0.3:
                lines.append(f"{key[0]},retire,pm25")
                del model[key]
                continue
            given = {name: cell for name, cell in given.items() if key not in model or random.random() < 0.5}
            model[key] = model.get(key, {}) | given
            cells = (given[name] or "-" if name in given else "" for name in columns)
            lines.append(f"{key[0]},,pm25,4.01,{','.join(cells)}")
        text = f"sensor_id,action,kind,lon,{','.join(columns)}\n" + "\n".join(lines)
        assert not [each for each in editor.change(text, capsys).values() if each.startswith("refused")]
        found = {key: {name: row.get(name, "") for name in columns} for key, row in editor.rows().items()}
        assert found == model
        editor.check_as_whole_list()


def new_devices(count, district):
    cells = {"gateway_id": "g0", "district_id": district, "kind": "pm25", "lon": "4.001"}
    return [RowChange(cells | {"sensor_id": f"{district}-{n}", "lat": f"50.00{n:03}"}) for n in range(count)]


@pytest.mark.parametrize("district", ["d0", "new"])
def test_rows_that_outgrow_a_cell_are_turned_down_together(tmp_path, monkeypatch, district):
    """The cell has 48 sensors, and room for 60."""
    site, tries, work_out = Editor(tmp_path, monkeypatch, sensors_max=50), [], batches.work_out_in_time
    monkeypatch.setattr(batches, "work_out_in_time", lambda *given: tries.append(1) or work_out(*given))
    last = [RowChange({"sensor_id": "s1"}, "retire"), RowChange({"sensor_id": "s2", "lat": "50.0021"})]
    answers = apply_batch(Site.open(site.first), Batch([*new_devices(100, district), *last]), print).rows
    outcomes = [Outcome.ADDED] * 14 + [Outcome.NEEDS_OPERATOR] * 86 + [Outcome.RETIRED, Outcome.CHANGED]
    assert [each.outcome for each in answers] == outcomes and len(tries) == 2


def test_the_search_for_rows_that_spoil_the_list_has_an_end(tmp_path, monkeypatch):
    site, tries, work_out = Editor(tmp_path, monkeypatch), [], batches.work_out_in_time

    def fussy(*given):
        tries.append(change := work_out(*given))
        if change.list_edit and len(change.list_edit.city) > 50:
            raise InputError("no room")
        return change

    monkeypatch.setattr(batches, "work_out_in_time", fussy)
    monkeypatch.setattr(batches, "SEARCH_S", 0)
    answers = apply_batch(Site.open(site.first), Batch(new_devices(30, "d0")), print).rows
    assert [each.detail for each in answers] == ["", "", "no room"] + [batches.UNEXAMINED] * 27
    assert len(tries) < 10


def test_a_row_turns_a_mean_into_a_sample(editor, capsys):
    editor.change("sensor_id,kind,reading_period_s,reading_type\ns1,pm25,3600,mean_end\n", capsys)
    assert editor.rows()["s1", "pm25"]["reading_type"] == "mean_end"
    editor.change("sensor_id,reading_type\ns1,Sample\n", capsys)
    assert editor.rows()["s1", "pm25"]["reading_type"] in ("", "sample")


@pytest.mark.parametrize("recut", [False, True])
def test_a_row_that_retires_a_kind_or_a_device_can_be_repeated(editor, capsys, recut):
    text = "sensor_id,action,kind\ns1,retire,temperature\ns2,retire,\n"
    editor.change(text, capsys, recut=recut)
    answers = editor.change(f"{text}s3,retire,noise\ntypo,retire,\n", capsys)
    assert ["refused" in answers[row] for row in (2, 3, 4, 5)] == [False, False, True, True]


@pytest.mark.parametrize("mark", ["NA", "NaN", "nan", "<NA>", ".", "#NULL!"])
def test_a_mark_for_an_empty_cell_keeps_the_value(editor, capsys, mark):
    before = editor.rows()
    headings = "sensor_id,lat,action,kind,district_id,lon,gain,reading_period_s,street,role"
    editor.change(f"{headings}\ns1,50.0012,{f'{mark},' * 7}roadside\n", capsys)
    assert editor.rows() == before | {
        key: before[key] | {"lat": "50.0012"} for key in before if key[0] == "s1"
    }
