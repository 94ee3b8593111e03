"""Random changes of settings from two folders, scheduled or not, among moves, late data and restores.

The oracle knows only what the operator asked for in each `apply` that succeeded, and from when.
"""

import math
import shutil
from contextlib import suppress
from random import Random

import pytest

from tests.admin.copies import edit
from tests.archive.keeper import Keeper, window_at
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S, SPAN
from vicinal.site.plan import read_configurations
from vicinal.site.settings import read_settings, write_settings

AGES_DAYS, STEPS = (1.5, 3.5, 5.5, 8.5), 30
FIRST = {"hot_days": 2, "window_days": 9, "retention_days": 12}
CHOICES = {
    "hot_days": [None, 1, 2, 5],
    "window_days": [None, None, 6, 9, 14],
    "retention_days": [None, None, 9, 12, 20],
    "lateness_days": [1, 2, 5],
    "durable": [True, True, False],
    "time_zone": [None, "UTC", "Asia/Kathmandu"],
    "url": ["a", "b", "c", None],
    "mirror_url": ["m", "n", None],
}


class Story:
    def __init__(self, site, chance):
        self.site, self.chance = site, chance
        self.words = {name: [(0, days)] for name, days in FIRST.items()}
        """For each period: what was asked for, and from when."""
        self.serials = dict.fromkeys(map(window_at, AGES_DAYS), 1)
        self.let_go = {name: set() for name in FIRST}
        """The windows that each period has at some time allowed to go."""
        self.backups = [site.back_up("backup0")]
        self.copy_folder()
        self.check()

    def change(self):
        site, chance = self.site, self.chance
        folder, name = chance.choice([site.first, site.second]), chance.choice([*CHOICES, *FIRST, *FIRST])
        value, lead_s = chance.choice(CHOICES[name]), chance.choice([None, None, DAY_S])
        before = read_settings(folder)
        try:
            edit(folder, **{name: value and str(site.root / value) if name.endswith("url") else value})
            print(folder.name, name, value, lead_s, site.apply(folder, lead_s=lead_s))
        except InputError:
            write_settings(folder, before)
        if name in FIRST and read_settings(folder) != before:
            self.words[name].append((site.now_s + (lead_s or 0), value))

    def change_something_else(self):
        with suppress(InputError):
            request = self.chance.choice([{}, {"replace_after_s": self.chance.randrange(60, 999)}])
            print(self.site.apply(self.chance.choice([self.site.first, self.site.second]), **request))

    def copy_folder(self):
        shutil.rmtree(self.site.second)
        shutil.copytree(self.site.first, self.site.second)

    def wait(self):
        self.site.wait(self.chance.choice([0.3, 1.1, 2]))

    def send_late_data(self):
        window = self.chance.choice(list(self.serials))
        if (
            self.site.site.archive
            and window not in self.let_go["window_days"] | self.let_go["retention_days"]
        ):
            self.site.revise(window)
            self.serials[window] += 1

    def back_up(self):
        self.backups.append(self.site.back_up(f"backup{len(self.backups)}"))

    def restore(self):
        """The folders are lost too only where the backup names today's store, and so can find it."""
        site, (data, folder) = self.site, self.chance.choice(self.backups)
        table = site.site.archive
        site.restore(data)
        urls = {each.archive and each.archive.url for each in site.site.settings_from(site.now_s)}
        if table and urls == {table.url} and len(read_configurations(folder)) <= site.site.newest.number:
            site.restore(data, folder)
        for each in (site.first, site.second):
            with suppress(InputError):
                site.apply(each)

    def check(self):
        site = self.site.settle()
        for name, words in self.words.items():
            due = max(at for at, (from_s, _) in enumerate(words) if from_s <= site.now_s)
            kept_s = max(days or math.inf for _, days in words[due:]) * DAY_S
            self.let_go[name] |= {
                w for w in self.serials if site.site.timing.start_s(w) < site.now_s - kept_s
            }
        for window in self.serials.keys() - self.let_go["retention_days"]:
            if window not in self.let_go["hot_days"]:
                assert site.store.has_blocks(window // SPAN)
            if site.site.archive:
                assert site.has_sums(window // SPAN * SPAN)
                assert window in self.let_go["window_days"] or site.serial(window) == self.serials[window]

    def end(self):
        """All that is kept must then be in the stores of the last table."""
        site = self.site
        edit(site.first, url=str(site.root / "a"), mirror_url=None, window_days=None, retention_days=None)
        edit(site.first, hot_days=None)
        site.apply(site.first, overrule=True)
        site.wait(1.1)
        assert "evicted" not in site.settle().status()
        for former in "bcmn":
            shutil.rmtree(site.root / former, ignore_errors=True)
        self.check()


def play(root, monkeypatch, seed):
    with Keeper(root, monkeypatch, AGES_DAYS, **FIRST) as site:
        story = Story(site, chance := Random(seed))
        steps = [story.change] * 6 + [story.wait] * 2 + [story.change_something_else] * 2
        steps += [story.copy_folder, story.send_late_data, story.back_up, story.restore]
        for step in (chance.choice(steps) for _ in range(STEPS)):
            print(step.__name__)
            step()
            story.check()
        story.end()


@pytest.mark.parametrize("seed", [*range(8), 40, 48, 61])
def test_nothing_goes_that_the_operators_latest_word_keeps(tmp_path, monkeypatch, seed):
    play(tmp_path, monkeypatch, seed)
