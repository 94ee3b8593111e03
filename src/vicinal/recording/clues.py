"""Searches the parts of a publisher's file that no option names, for hints that it is being misread.

Those are its name, its titles, its other headings and their cells. A hint decides nothing: where no option
and no plain statement settles the matter, the file is refused.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import pairwise, starmap, zip_longest
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.hints.headings import is_identifier, names_quantities, unit_subject, units_in_text, words_of
from vicinal.core.hints.signs import is_factor, is_own_name_sign, is_sign, is_telling, units_in_value
from vicinal.core.hints.stated_zone import describes_times, names_other_zone, speaks_of_zones, zone_in
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.quantities.units import fits, is_by_volume, is_unit
from vicinal.recording import zone_clues
from vicinal.recording.tables.batches import TableBatch, try_cast
from vicinal.recording.tables.table import TableHeader

TEXTS_MAX = 5000
"""So many of a column's different texts are looked at. One that has more is of ids or of free text."""
_HALVES_MAX = 5
_WORDY = r"[^-+0-9.,:\sTZ]|^[TZ]$"
_WITH_POINT = r"^\s*[-+−]?\d+\.\d+\s*$"
_OF_UNIX = re.compile(r"(unix|epoch|time|stamp|ts|dt|m?s)+")
_OF_CLOCK = re.compile(r"hr|hh(mm)?|clock|(uhr)?zeit|stunde|heure|hora")
_BARE_HOUR = r"(?:^|[ T])(?P<hour>\d\d?)(?::\d\d(?::\d\d(?:\.\d+)?)?)?\s*$"
"""Ends a time that has neither an offset nor its half of the day."""
_HALF_DAY = re.compile(r"([ap])\.?\s?m\.?", re.IGNORECASE)
_CLOCK = re.compile(r"\d\d?[:.h]\d\d(:\d\d(\.\d+)?)? ?([ap]m|z|[-+]\d\d:?\d\d)?", re.IGNORECASE)


class Clues:
    def __init__(
        self,
        path: Path,
        header: TableHeader,
        titles: Sequence[Sequence[str]],
        kinds: Collection[KindSpec],
        times: Sequence[str],
        values: Mapping[str, int],
        keys: Collection[str],
    ) -> None:
        """Options name the columns of `times`, `values`, with their kinds, and `keys`, such as ids."""
        self._header, self._kinds, self._times, self._values = header, kinds, times, values
        self._explained = explained = {*values, *keys}
        self._seen = defaultdict[int, set[str]](set)
        self.units: dict[int, str] = {}
        """By kind: the first hint of another unit, as words for a message."""
        self.zone = ""
        """The same of a zone other than UTC."""
        self.clock = ""
        """A column that seems to hold the time of day."""
        self.unix: tuple[str, float] | None = None
        """Another column of Unix times, with its first."""
        self._half_day, self._has_late_hour = "", False
        """A column whose AM or PM would change a time, and whether any time's hour is over 12."""
        self._points = ""
        """A column whose numbers have decimal points."""
        self._with_comma = self._padded = ""
        """The first reading such as 12,1, and such as 0012,1."""
        self._note_units(f"its name {path.name!r}", [("", path.stem), *_beside_unit_word(path.stem)])
        if zone_clues.in_name(path.stem):
            self.zone = f"its name {path.name!r}"
        for row, below in zip_longest(titles, titles[1:], fillvalue=()):
            self._note_title(row, below)
        for name, heading in zip(header.names, header.written, strict=True):
            self._note_units(f"the heading {heading!r}", [(heading, None)])
            for kind in kinds if name in values else ():
                if is_own_name_sign(heading, kind) and values[name] == kind.code:
                    self.units.setdefault(kind.code, f"the heading {heading!r}")
            says_when = describes_times(heading) and (zone_in(heading) or names_other_zone(heading))
            if name not in (*times, *explained) and says_when and not speaks_of_zones(heading):
                self.zone = self.zone or f"the column {heading!r}"

    def note(self, batch: TableBatch) -> None:
        """The batch must have been read `whole`."""
        for at, (name, heading) in enumerate(zip(self._header.names, self._header.written, strict=True)):
            if name in self._times or (cells := _distinct(batch.whole[at], heading)) is None:
                continue
            if not self._points and pc.any(pc.match_substring_regex(cells, _WITH_POINT)).as_py():
                self._points = heading
            if name in self._values and pc.any(pc.match_substring(cells, ",")).as_py():
                self._with_comma = self._with_comma or _first(batch, at, heading, r"^\s*[-+−]?\d+,\d")
                self._padded = self._padded or _first(batch, at, heading, r"^\s*[-+−]?0\d+,\d")
            if name in self._explained:
                continue
            if batch.leading and self._holds_clock(at, _texts(cells[:50])):
                self.clock = heading if self._follows_times(at) else self.clock or heading
            if batch.leading and _OF_UNIX.fullmatch("".join(words_of(heading))) and _texts(cells[:1]):
                first = "".join(_texts(batch.whole[at][:1].cast(pa.string()).cast(pa.binary()).drop_null()))
                self.unix = (heading, float(first[:10])) if re.match(r"\d{10}", first) else self.unix
            if len(cells) <= _HALVES_MAX and _are_half_days(_texts(cells)):
                self._note_half_days(batch, at)
            texts = self._unseen(at, cells)
            has_flags = any(_is_letter(text) and not is_unit(text) for text in self._seen[at])
            for text in texts:
                where = f"{text!r:.60} in the column {heading!r}"
                if not (has_flags and _is_letter(text)) or is_telling(heading):
                    self._note_units(where, [(heading, text)])
                if not self.zone and zone_clues.in_cell(heading, text):
                    self.zone = where

    def packed(self) -> str:
        """Says so if a reading may be a number and a quality code, as in NOAA's hourly files."""
        if self._with_comma and self._points:
            return f"{self._with_comma} may be two fields, since {self._points!r} has decimal points"
        return self._padded and f"{self._padded} may be two fields, such as a number and a code"

    def half_day(self) -> str:
        """The column that says AM or PM, if the times have hours up to 12 that it would change."""
        return "" if self._has_late_hour else self._half_day

    def _note_half_days(self, batch: TableBatch, at: int) -> None:
        heading = self._header.written[at]
        if names_quantities(heading):  # Its PM is dust.
            return
        times = batch.whole[self._header.names.index(self._times[-1])].cast(pa.string())
        found = pc.struct_field(pc.extract_regex(times, _BARE_HOUR), "hour")
        hour = found.cast(pa.float64()).to_numpy(zero_copy_only=False)
        am, pm = (
            pc.match_substring_regex(batch.whole[at].cast(pa.string()), rf"(?i)^\s*{letter}\W*m\W*$")
            .fill_null(False)
            .to_numpy(zero_copy_only=False)
            for letter in "ap"
        )
        self._has_late_hour |= bool((hour > 12).any())
        if ((am & (hour == 12)) | (pm & (hour < 12))).any():
            self._half_day = heading

    def _unseen(self, at: int, cells: pa.Array) -> list[str]:
        """Most figures say nothing, but one may be a time with an offset, so the first is always given."""
        heading, seen = self._header.written[at], self._seen[at]
        if not (is_telling(heading) or speaks_of_zones(heading)):
            cells = pa.concat_arrays([cells[:1], cells.filter(pc.match_substring_regex(cells, _WORDY))])
        texts = [text for text in _texts(cells[:TEXTS_MAX]) if text not in seen][: TEXTS_MAX - len(seen)]
        seen.update(texts)
        return texts

    def _holds_clock(self, at: int, texts: Sequence[str]) -> bool:
        """Cells such as 14:30 need such a heading, or to follow the date. Bare numbers need the heading."""
        heading = self._header.written[at]
        if not any(re.search("[1-9]", text) for text in texts):
            return False
        if _OF_CLOCK.fullmatch("".join(words_of(heading))) or (
            describes_times(heading) and not {"time", "hour"}.isdisjoint(words_of(heading))
        ):
            return all(_CLOCK.fullmatch(text) or re.fullmatch(r"\d{1,4}", text) for text in texts)
        return self._follows_times(at) and all(":" in text and _CLOCK.fullmatch(text) for text in texts)

    def _follows_times(self, at: int) -> bool:
        return at > 0 and self._header.names[at - 1] in self._times

    def _note_title(self, row: Sequence[str], below: Sequence[str]) -> None:
        where = f"the title {', '.join(filter(None, row))!r:.90}"
        parts = [part for cell in row for part in _parts(cell)]
        pairs = list(pairwise(["", *parts]))
        if len(below) == len(row) > 2 and all(row) and not any(map(is_unit, row)):  # They are headings.
            pairs += zip(row, below, strict=True)
        pairs += (("", unit) for part in parts for unit in units_in_text(part) if not is_by_volume(unit))
        self._note_units(where, [*pairs, *_beside_unit_word(text := " ".join(row))])
        has_factor = any(map(is_factor, re.split(r"[\s()]+", text))) and not is_identifier(text.lower())
        if has_factor or any(starmap(_is_unknown, pairs)):
            self.units = dict.fromkeys((kind.code for kind in self._kinds), where) | self.units
        if not self.zone and zone_clues.in_title(row, below):
            self.zone = where

    def _note_units(self, where: str, pairs: Sequence[tuple[str, str | None]]) -> None:
        """Dust never comes in ppb, so that says nothing of it in a file that has gases too."""
        for kind in (each for each in self._kinds if each.code not in self.units):
            own = (
                (key, text) for key, text in pairs if not (text and is_by_volume(text)) or fits(kind, text)
            )
            if any(is_sign(key, text, kind, is_high=False) for key, text in own):
                self.units[kind.code] = where


def _distinct(column: pa.Array, heading: str) -> pa.Array | None:
    """Its cells as bytes. A few will do for a column of numbers, unless they may be codes."""
    is_text = not (pa.types.is_floating(column.type) or pa.types.is_temporal(column.type))
    if not pa.types.is_binary(column.type):
        column = column if is_text or is_telling(heading) else column[:1000]
        if (column := try_cast(column, pa.string())) is None:
            return None
    return column.cast(pa.binary()).unique().drop_null()


def _first(batch: TableBatch, at: int, heading: str, pattern: str) -> str:
    """The row and text of a column's first cell that matches, or nothing."""
    cells = batch.whole[at].cast(pa.string())
    row = pc.index(pc.match_substring_regex(cells, pattern), True).as_py()
    return f"row {batch.rows[row]}: {heading} {cells[row].as_py().strip()!r}" if row >= 0 else ""


def _texts(cells: pa.Array) -> list[str]:
    return list(filter(None, (cell.decode(errors="replace").strip() for cell in cells.to_pylist())))


def _are_half_days(texts: Sequence[str]) -> bool:
    """Beside both AM and PM there may be other texts, such as `NA`."""
    halves = [found[1].lower() for found in map(_HALF_DAY.fullmatch, texts) if found]
    return 0 < len(halves) == len(texts) or len(set(halves)) == 2


def _parts(cell: str) -> Iterator[str]:
    """A title's labels and values, as in `# zone: CET; units = F`."""
    return filter(None, (part.strip("# \t") for part in re.split(r"[=;,\t|]|(?<!\d):", cell)))


def _is_letter(text: str) -> bool:
    return len(text) == 1 and text.isalpha()


def _beside_unit_word(text: str) -> list[tuple[str, str]]:
    """The word before `units`, as in "US units", under that key."""
    pairs = pairwise(re.findall(r"[^\W_]+", text))
    return [(key, word) for word, key in pairs if key.lower() == "units" and word.isalpha()]


def _is_unknown(label: str, text: str) -> bool:
    """Whether the label speaks of units, and no parser knows the text, as in `Units: English`."""
    is_known = text == "SI" or is_unit(text) or units_in_value(text) or unit_subject(text) is not None
    return bool(text) and unit_subject(label) == [] and not is_known
