"""Gives the operator the site's newest sensor list, to edit and apply."""

import asyncio
import tempfile
from pathlib import Path

from vicinal.admin import staleness
from vicinal.admin.client import connected
from vicinal.admin.exchange import Say, ask_news, check_one_chain, fetch, title
from vicinal.core.errors import InputError
from vicinal.recording.list_writer import write_sensor_list
from vicinal.replication.reconfiguration.messages import AskAcceptor
from vicinal.site.files import sync_with_name
from vicinal.site.site import Site


def export_list(site: Site, out: Path, say: Say) -> None:
    """It changes nothing on the nodes, and adds only a note to the folder."""
    if out.suffix.lower() in (".gz", ".json", ".geojson"):
        raise InputError(f"the list is written as plain CSV, so {out} needs a name such as sensors.csv")

    async def catch_up(scratch: Path) -> bool:
        async with connected(site) as client:
            acceptors = await client.call_all(AskAcceptor(False))
            check_one_chain(site, await ask_news(client, list(acceptors)))
            await fetch(client, acceptors, scratch)
            return bool(acceptors)

    is_new = not out.exists()  # An editor may yet save an older file over one that was there.
    with tempfile.TemporaryDirectory() as scratch:
        answered, newest = asyncio.run(catch_up(Path(scratch))), site.newest
        write_sensor_list(out, newest.city, newest.calibrations, newest.labels, site.shared.kinds)
    sync_with_name(out)
    staleness.note_exported(site, out if is_new else None)
    say(f"Wrote the {len(newest.city):,} sensors of {title(newest).lower()} to {out}.")
    if not answered:
        say("No node answered, so the list lacks any change that this folder does.")
