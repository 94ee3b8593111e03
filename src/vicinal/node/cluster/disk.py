"""Work on the site's files that must not hold up the event loop, or stop the node if it fails."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

from vicinal.core.errors import Damaged, InputError, Unavailable

T = TypeVar("T")


async def on_disk(node: str, work: Callable[..., T], *arguments: Any) -> T:
    try:
        return await asyncio.to_thread(work, *arguments)
    except (OSError, Damaged, InputError) as error:
        raise Unavailable(f"{node} cannot keep the site's files: {error}") from None
