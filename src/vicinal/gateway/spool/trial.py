"""Finds the spool that a trial under release 0.1.0 left behind, whose reports name no site."""

import contextlib
import time
from pathlib import Path

from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.records import UNNAMED_MAGIC, OutcomeRecord, unpack
from vicinal.site.gateway_file import GatewayFile


def set_trial_aside(data_dir: Path, file: GatewayFile, notices: Notices) -> None:
    """If a node answered that release before this site had the gateway, none of its files is this site's."""
    if not file.enrolled_s:
        return
    unnamed, earlier = [], False
    for path in (data_dir / "spool").glob("*.spool"):
        with (
            contextlib.suppress(OSError),
            path.open("rb") as opened,
        ):  # The spool reports what it cannot read.
            if opened.read(len(UNNAMED_MAGIC)) == UNNAMED_MAGIC:
                unnamed.append(path)
                earlier = earlier or any(
                    isinstance(record, OutcomeRecord) and 0 < record.time_s < file.enrolled_s
                    for _, _, record in unpack(UNNAMED_MAGIC + opened.read())
                )
    if earlier:
        folder = data_dir / "spool-of-trial"
        folder.mkdir(exist_ok=True)
        for path in unnamed:
            path.rename(folder / f"{path.stem}-{time.time_ns()}.spool")
        notices.tell(
            "foreign", f"the spool held reports from before this site; they are set aside in {folder}"
        )
