"""Runs a gateway's service."""

import asyncio
import contextlib

from vicinal.gateway.service import Gateway


@contextlib.asynccontextmanager
async def gateway_of(centre, file=None, **options):
    """Ends as a crash would."""
    task = asyncio.create_task(Gateway(file or centre.file, centre.data, **options).run())
    try:
        yield
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
