"""`vicinal load`"""

import asyncio
import os
import time
from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.progress import progress_bars
from vicinal.core.errors import InputError

NICENESS = 10
"""It may share its machine with a node."""


def command(
    site: Annotated[
        Path, typer.Argument(metavar="SITE", help="The site's folder. Its nodes must be running.")
    ],
    folder: Annotated[
        Path, typer.Argument(metavar="DIR", help="A recording, as `vicinal import` writes one.")
    ],
    leave_out: Annotated[
        bool, typer.Option("--leave-out", help="Go on even if the site does not know some of its sensors.")
    ] = False,
) -> None:
    """Put a recording's past into a running site, with its gaps estimated and no alerts.

    It fills only windows that have no results yet, so it can be stopped and run again.
    """
    os.nice(NICENESS)
    asyncio.run(_load(site, folder, leave_out))


async def _load(site_path: Path, folder: Path, leave_out: bool) -> None:
    from vicinal.admin.client import connected
    from vicinal.admin.exchange import catch_up
    from vicinal.admin.loading import Ledger, Sender
    from vicinal.core import levels
    from vicinal.core.process import core_count
    from vicinal.node.messages.loading import LEVEL, Outcome
    from vicinal.recording.folder import Recording
    from vicinal.replay.past import Past
    from vicinal.replication.store import Value
    from vicinal.site.site import Site

    site, recording = Site.open(site_path), Recording.open(folder)
    timing = site.settings.timing
    ledger = Ledger(timing)
    async with connected(site) as client:
        await catch_up(client, print)
        levels.require(site.level, LEVEL, "`vicinal load`")
        windows = Past.windows_of(site, recording)
        closed = windows[: max(timing.window_at(time.time()) - windows.start, 0)]
        past, sender = Past(site, recording, closed, core_count()), Sender(client)
        unlisted = past.unlisted()
        if unlisted and not leave_out and (strangers := past.strangers()):
            raise InputError(
                f"nothing is loaded, as the site does not know {len(strangers):,} of the recording's "
                f"sensors, such as {strangers[0]!r}, and they could not be added later; "
                "correct their ids, or give --leave-out"
            )
        with progress_bars() as progress:
            task = progress.add_task("Loading", total=len(closed))

            def note(value: Value, outcome: Outcome) -> None:
                if value.serial == 1:
                    ledger.note(outcome, range(value.window, value.window + 1))
                    progress.update(task, completed=max(value.window - closed.start, 0))
                elif outcome is Outcome.DELETED:
                    ledger.note_unrevised(value.window)

            # Late data would be sent as revisions, which a killed run may still owe.
            if not any(outage.late for outage in recording.outages) and await sender.are_published(closed):
                ledger.note(Outcome.PUBLISHED, closed)
            else:
                await sender.send(past, note)
            if closed == windows:
                # Each is filled from its far end, so that a run after a killed one finds the rest.
                before, after = await sender.pauses_beside(closed, recording.longest_pause(timing))
                await sender.send(Past(site, recording, before), note)
                await sender.send(reversed(list(Past(site, recording, after))), note)
    ledger.note(Outcome.TOO_NEW, windows[len(closed) :])
    for line in (*ledger.lines(), *recording.notices()):
        print(line)
    if unlisted:
        print(
            f"Left out {len(unlisted):,} sensors that the site lacked at the time, such as {unlisted[0]!r}."
        )
