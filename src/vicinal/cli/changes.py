"""`vicinal apply --changes`"""

import gc
from collections import Counter
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path

from vicinal.admin.batches import Answer, Batch, Outcome, apply_batch
from vicinal.admin.differences import some
from vicinal.admin.request import Request
from vicinal.cli.pipes import saved
from vicinal.recording.list_columns import COLUMNS, ListFormat
from vicinal.recording.row_changes import ChangesFile, read_changes
from vicinal.site.site import Site


def apply_changes(
    site: Site, path: Path, encoding: str | None, columns: Sequence[str | None], options: Request
) -> bool:
    """Prints an answer for each row. Returns whether none was refused."""
    gc.disable()  # For the rest of the command. Rows form no cycles, and scanning a million is slow.
    named = {usual: given for usual, given in zip(COLUMNS, columns, strict=True) if given}

    @cache
    def read() -> ChangesFile:
        """By now the folder has caught up, and so knows the site's labels."""
        form = ListFormat(named, encoding or ListFormat.encoding, site.newest.labels.names, partial=True)
        if (file := read_changes(saved(path), form)).unused:
            print(f"These columns of {path} are not used: {', '.join(file.unused)}.")
        return file

    batch = Batch(lambda _: list(read().rows.values()), attended=True)
    answered, file = apply_batch(site, batch, partial(print, flush=True), options), read()
    answers = dict(zip(file.rows, answered.rows, strict=True))
    answers |= {number: Answer(Outcome.REFUSED, problem) for number, problem in file.unreadable.items()}
    for number, answer in sorted(answers.items()):
        name = file.rows[number].cells.get("sensor_id") if number in file.rows else None
        which = f"{file.unit} {number} ({some([name])})" if name else f"{file.unit} {number}"
        print(": ".join(filter(None, [which, _word(answer), answer.detail])))
    counts = ", ".join(f"{count:,} {word}" for word, count in Counter(map(_word, answers.values())).items())
    print(f"{'If this were no dry run' if options.dry_run else 'In all'}: {counts}.")
    return all(answer.is_taken for answer in answers.values())


def _word(answer: Answer) -> str:
    return answer.outcome if answer.is_taken else Outcome.REFUSED
