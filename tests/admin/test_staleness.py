"""`apply` with whole lists from copies of the folder that have missed each other's changes."""

import csv
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.admin.copies import NOW_S, Operator, edit
from vicinal.admin import staleness
from vicinal.admin.dating import empty_edit
from vicinal.admin.request import Request
from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import District, Mute
from vicinal.recording.list_columns import ListFormat
from vicinal.recording.sensors import read_sensor_list
from vicinal.site import paths
from vicinal.site.plan import Contents, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

FIRST = {
    f"s{at}": {
        "gateway_id": f"g{at // 4}",
        "district_id": "d",
        "kind": "pm25",
        "lat": 50,
        "lon": 4 + at / 1e4,
    }
    | {"gain": "", "offset": 2 * (at == 1) or "", "role": "", "street": "High Street"}
    for at in range(12)
}
EDITS = {
    "added": {"new": FIRST["s0"] | {"lat": 50.0001}},
    "retired": {"s0": None},
    "moved": {"s0": {"lat": 50.0002}},
    "rewired": {"s0": {"gateway_id": "g1"}},
    "redistricted": {"s0": {"district_id": "e"}},
    "role": {"s0": {"role": "evidence"}},
    "calibrated": {"s0": {"gain": 1.5}},
    "recalibrated": {"s1": {"offset": 3}},
    "uncalibrated": {"s1": {"offset": ""}},
    "labelled": {"s0": {"street": "Low Road"}},
}
OWN = {"s9": {"lat": 50.0003}}
STALE = "may be older than the site's list"


def contents_of(path, *edits):
    rows = dict(FIRST)
    for name, cells in (pair for each in edits for pair in each.items()):
        rows[name] = cells and (rows.get(name) or {}) | cells
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, ["sensor_id", *FIRST["s0"]])
        writer.writeheader()
        writer.writerows({"sensor_id": name} | cells for name, cells in rows.items() if cells)
    return listed_in(path)


def listed_in(path):
    listed = read_sensor_list(path, form=ListFormat(labels=["street"]))
    return Contents(listed.city, calibrations=listed.calibrations, labels=listed.labels)


class Lists(Operator):
    def __init__(self, root, level=levels.NEWEST):
        self.file = root / "list.csv"
        super().__init__(root, create_site(root / "first", contents_of(self.file), level=level))

    def edit(self, folder, *edits, **request):
        self.now_s += 100
        contents = contents_of(self.file, *edits)
        return self.apply(folder, sensors=lambda _: contents, **request)

    def refuses(self, folder, *edits, **request):
        number = self.node().newest.number
        with pytest.raises(InputError, match=f"{STALE}.*vicinal sensors.*--overrule"):
            self.edit(folder, *edits, **request)
        assert self.node().newest.number == number

    def has(self, *edits):
        return "Nothing to change" in self.edit(self.first, *edits, dry_run=True, overrule=True)

    def export(self, folder, created=None):
        self.apply(folder)
        staleness.note_exported(Site.open(folder), created)

    def forget_notes(self):
        for folder in self.first, self.second:
            (folder / paths.SEEN).unlink(missing_ok=True)

    def finish_upgrade(self):
        node = self.node()
        header = empty_edit(node, self.now_s)
        write_configuration(self.data / paths.LEARNED, replace(header, level=4), Contents())


@pytest.mark.parametrize("theirs", EDITS.values(), ids=EDITS)
@pytest.mark.parametrize("noted", ["never", "before", "by no release"])
def test_a_list_that_lacks_another_copys_change_is_refused_until_it_has_it(tmp_path, theirs, noted):
    site = Lists(tmp_path, 3 if noted == "by no release" else levels.NEWEST)
    if noted == "before":
        site.edit(site.second)
    site.edit(site.first, theirs)
    if noted == "by no release":
        site.forget_notes()
    for request in {}, {"dry_run": True}, {"recut": True}:
        site.refuses(site.second, **request)
        site.refuses(site.second, OWN, **request)
    site.edit(site.second, theirs, OWN)
    assert site.has(theirs, OWN)
    site.refuses(site.first, theirs)


def test_the_operator_can_overrule_and_then_the_other_copy_is_the_older(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.first, EDITS["added"])
    assert "Sensors retired: 1" in site.edit(site.second, overrule=True)
    assert site.has()
    site.refuses(site.first, EDITS["added"], OWN)


@pytest.mark.parametrize(
    "request_", [{}, {"mute": lambda *_: (Mute("gateway", "g0", "", NOW_S, NOW_S + 999),)}]
)
def test_no_other_command_makes_an_older_list_current(tmp_path, request_):
    site = Lists(tmp_path)
    site.edit(site.first, EDITS["added"])
    site.apply(site.second, **request_)
    site.apply(site.second, places=Places(("p",), (50.0,), (4.0,), (1,), ("",)))
    site.edit(site.second, EDITS["added"], dry_run=True)
    site.refuses(site.second, OWN)


def test_two_copies_that_change_one_value_do_not_overwrite_each_other(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.first, EDITS["moved"])
    site.refuses(site.second, {"s0": {"lat": 50.0004}})


@pytest.mark.parametrize("decided", [False, True])
@pytest.mark.parametrize("own", EDITS.values(), ids=EDITS)
def test_one_folder_can_repeat_and_take_back_its_own_edit_however_that_ended(tmp_path, own, decided):
    site = Lists(tmp_path)
    for edits in [own], [], [OWN]:
        site.edit(site.first, own, decided=decided)
        site.edit(site.first, *edits)
        assert site.has(*edits)


def test_an_edit_that_was_never_decided_does_not_pass_for_the_one_that_took_its_number(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.second, OWN, decided=False)
    site.edit(site.first, EDITS["added"])
    site.refuses(site.second, OWN)


def test_a_folder_that_is_restored_from_a_backup_does_not_undo_its_own_later_edits(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.first, EDITS["added"])
    backup = shutil.copytree(site.first, tmp_path / "backup")
    site.edit(site.first, EDITS["added"], EDITS["calibrated"])
    site.refuses(backup, EDITS["added"], OWN)


def test_an_exported_list_can_be_edited_anywhere_but_does_not_excuse_the_older_file(tmp_path):
    site, theirs = Lists(tmp_path), [EDITS[name] for name in ("added", "moved", "calibrated")]
    site.edit(site.first, *theirs)
    site.refuses(site.second, *theirs, again := {"new": {"lat": 50.0005}})
    for _ in range(8):
        site.export(site.second)
    site.refuses(site.second, OWN)
    site.edit(site.second, *theirs, again)
    assert site.has(*theirs, again)


def test_an_export_is_outdated_by_a_later_change_even_if_it_is_exported_again(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.first, EDITS["added"])
    site.export(site.second)
    site.edit(site.first, EDITS["added"], EDITS["moved"])
    site.refuses(site.second, EDITS["added"], OWN)
    site.export(site.second)
    site.refuses(site.second, EDITS["added"], OWN)


BATCH = [EDITS["added"], EDITS["moved"]]


@pytest.mark.parametrize("own", [[], [OWN]])
@pytest.mark.parametrize("apart", [False, True])
def test_an_old_file_is_still_refused_once_the_folder_has_applied_a_newer_one(tmp_path, own, apart):
    site = Lists(tmp_path)
    site.edit(site.first, *BATCH[:apart])
    site.edit(site.first, *BATCH)
    site.edit(site.second, *BATCH, *own)
    site.refuses(site.second, *own)
    site.refuses(site.second, *own, {"s8": None})
    site.edit(site.second, *BATCH, {"s8": None})
    site.refuses(site.second, EDITS["moved"])
    site.export(site.second, new := tmp_path / "new.csv")
    site.edit(site.second, EDITS["moved"], sensors_file=new)
    assert site.has(EDITS["moved"])


def test_a_folder_that_was_copied_after_an_edit_cannot_take_it_back_but_a_moved_one_can(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.first, *BATCH)
    site.edit(site.first, *BATCH, OWN)
    site.edit(site.first, *BATCH)
    site.refuses(shutil.copytree(site.first, tmp_path / "copy"))
    assert "Sensors retired: 1" in site.edit(site.first.rename(tmp_path / "moved"))


def test_an_export_does_not_excuse_a_file_that_lacks_only_the_last_edit(tmp_path):
    site, earlier = Lists(tmp_path), {f"s{at}": {"street": "Lane", "gain": 2} for at in range(2, 12)}
    site.edit(site.first, earlier)
    site.edit(site.first, earlier, *BATCH)
    site.export(site.second)
    site.refuses(site.second, earlier)


@pytest.mark.parametrize("whose", ["another copy's", "its own, before it was copied", "the last release's"])
def test_a_batch_is_taken_back_in_the_file_that_an_export_created_and_in_no_other(tmp_path, whose):
    site, new = Lists(tmp_path, 3 if "release" in whose else levels.NEWEST), tmp_path / "new.csv"
    site.edit(folder := site.first, *BATCH)
    if "release" in whose:
        site.forget_notes()
        site.finish_upgrade()
    else:
        folder = site.second if "another" in whose else shutil.copytree(folder, tmp_path / "laptop")
    site.export(folder, new)
    site.refuses(folder, sensors_file=site.file)
    site.export(folder)
    site.refuses(folder, sensors_file=new)
    site.export(folder, new)
    assert "Sensors retired: 1" in site.edit(folder, sensors_file=new)


def test_a_copy_of_the_folder_does_not_trust_the_path_of_an_export_since_its_machine_may_have_another_file(
    tmp_path,
):
    site, new = Lists(tmp_path), tmp_path / "new.csv"
    site.edit(site.first, *BATCH)
    site.export(site.second, new)
    site.refuses(shutil.copytree(site.second, tmp_path / "laptop"), sensors_file=new)


def test_the_file_that_an_export_created_undoes_no_later_change(tmp_path):
    site, new = Lists(tmp_path), tmp_path / "new.csv"
    site.export(site.second, new)
    site.edit(site.first, *BATCH)
    site.refuses(site.second, OWN, sensors_file=new)
    site.edit(site.second, *BATCH)
    site.refuses(site.second, OWN, sensors_file=new)


@pytest.mark.parametrize("theirs", EDITS.values(), ids=EDITS)
def test_an_old_file_that_lacks_another_copys_edit_of_one_sensor_is_refused(tmp_path, theirs):
    site = Lists(tmp_path)
    site.edit(site.first, theirs)
    site.edit(site.second, theirs, OWN)
    site.refuses(site.second, OWN)
    laptop = shutil.copytree(site.first, tmp_path / "laptop")
    site.edit(site.second, theirs)
    site.edit(laptop, theirs)
    site.edit(laptop, theirs)
    site.refuses(laptop)


def test_one_sensor_after_another_of_a_copys_batch_is_retired_in_an_exported_file_and_in_no_other(tmp_path):
    site, batch = Lists(tmp_path), {f"new{at}": FIRST["s0"] | {"lat": 50 + at / 1e4} for at in (1, 2, 3)}
    site.edit(site.first, batch)
    site.edit(site.second, batch)
    site.refuses(site.second, batch, {"new2": None})
    site.export(site.second, new := tmp_path / "new.csv")
    for gone in ["new2"], ["new2", "new3"]:
        assert "Sensors retired: 1" in site.edit(site.second, batch, dict.fromkeys(gone), sensors_file=new)


def test_an_exported_file_that_has_had_to_follow_another_copy_takes_nothing_back(tmp_path):
    """Two operators share it, and one goes back to an earlier version of it."""
    site, new = Lists(tmp_path), tmp_path / "new.csv"
    site.export(site.second, new)
    site.edit(site.first, *BATCH)
    site.edit(site.second, *BATCH, OWN, sensors_file=new)
    site.refuses(site.second, OWN, sensors_file=new)


@pytest.mark.parametrize("theirs", EDITS.values(), ids=EDITS)
def test_an_old_file_is_refused_though_the_other_copys_later_edits_cancel_out(tmp_path, theirs):
    site = Lists(tmp_path)
    for edits in [[theirs], [theirs, OWN]] * staleness.EDITS_SHOWN + [[theirs]]:
        site.edit(site.first, *edits)
    site.edit(site.second, theirs)
    site.refuses(site.second)


@pytest.mark.parametrize("later", [staleness.EDITS_SHOWN - 1, staleness.EDITS_SHOWN])
def test_a_list_that_has_enough_later_edits_is_no_old_one_and_may_undo_an_earlier_edit(tmp_path, later):
    site = Lists(tmp_path)
    edits = [EDITS["added"], *({f"s{at}": {"gain": 2}} for at in range(2, 2 + later))]
    for count in range(len(edits)):
        site.edit(site.first, *edits[: count + 1])
    site.edit(site.second, *edits)
    if later < staleness.EDITS_SHOWN:
        site.refuses(site.second, *edits[1:])
    else:
        assert "Sensors retired: 1" in site.edit(site.second, *edits[1:])


def test_in_the_folder_that_made_an_edit_an_old_file_is_the_wish_to_take_that_back(tmp_path):
    """A limit. One operator picks last week's file by mistake, and the other deletes the new row."""
    site, old, edited = Lists(tmp_path), tmp_path / "old.csv", tmp_path / "edited.csv"
    shutil.copy(site.file, old)
    site.edit(site.first, EDITS["added"])
    rows = site.file.read_bytes().splitlines(keepends=True)
    edited.write_bytes(b"".join(row for row in rows if not row.startswith(b"new,")))
    assert old.read_bytes() == edited.read_bytes() != site.file.read_bytes()
    said = [
        site.apply(site.first, sensors=lambda _, file=file: listed_in(file), dry_run=file == old)
        for file in (old, edited)
    ]
    assert said[0] == said[1] and "Sensors retired: 1 (new)" in said[0] and site.has()


def test_a_damaged_note_counts_as_none(tmp_path):
    site = Lists(tmp_path)
    site.edit(site.first, EDITS["added"])
    (site.first / paths.SEEN).write_bytes(b"VICISEEN and then nonsense")
    site.refuses(site.first)
    site.edit(site.first, EDITS["added"], OWN)
    site.edit(site.first, EDITS["added"])
    assert site.has(EDITS["added"])


def test_a_folder_of_the_last_release_goes_on_editing_but_puts_nothing_back(tmp_path):
    site, earlier = Lists(tmp_path, 3), [EDITS["added"], EDITS["moved"]]
    site.edit(site.first, earlier[0])
    site.edit(site.first, *earlier)
    site.forget_notes()
    site.finish_upgrade()
    site.refuses(site.second, earlier[0], OWN)
    site.refuses(site.second, earlier[0], EDITS["rewired"])
    site.edit(site.first, *earlier, again := {"new": {"lat": 50.0005}, "s0": {"lat": 50.0006}})
    site.refuses(site.second, *earlier, again, {"s0": {"lat": 50.0007}})
    site.edit(site.first, *earlier)
    site.refuses(site.first)


def test_the_first_list_is_refused_in_a_folder_that_the_last_release_has_edited(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats" / "released" / "ec1130d2.tar.xz", tmp_path)
    site = Site.open(tmp_path / "site")
    first = Contents(site.plans[0].city, calibrations=())
    with pytest.raises(InputError, match=rf"{STALE}.*\(g0-0, g7-5\)"):
        staleness.check_current(site, Request(sensors=lambda _: first), first)


def places(**lat):
    count = len(lat)
    return {"places": Places(tuple(lat), tuple(lat.values()), (4.0,) * count, (1,) * count, ("",) * count)}


def districts(**names):
    return {"districts": {district: District(name) for district, name in names.items()}}


@pytest.mark.parametrize(
    ("first", "theirs", "stale", "both"),
    [
        (places(a=50.0), places(a=50.0, b=50.001), places(a=50.002), places(a=50.002, b=50.001)),
        (districts(d="A"), districts(d="B"), districts(d="A", e="C"), districts(d="B", e="C")),
    ],
    ids=["places", "districts"],
)
def test_so_are_older_places_and_boundaries(tmp_path, first, theirs, stale, both):
    site = Operator(tmp_path, create_site(tmp_path / "first", contents_of(tmp_path / "list.csv")))
    site.apply(site.second, **first)
    site.apply(site.first, **first)
    site.apply(site.first, **theirs)
    with pytest.raises(InputError, match=f"--{next(iter(first))} {STALE}"):
        site.apply(site.second, **stale)
    assert "This is an edit" in site.apply(site.second, **both)


def test_a_dispute_over_settings_does_not_advise_overruling_a_list_unseen(tmp_path):
    site = Lists(tmp_path)
    edit(site.first, lateness_days=20)
    site.edit(site.first, EDITS["added"])
    edit(site.second, lateness_days=10)
    with pytest.raises(InputError, match=r"lateness_days.*in a run with no list"):
        site.edit(site.second)
