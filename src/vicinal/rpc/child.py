"""A node's child processes. Each holds one end of a socket pair, and exits when that closes."""

import asyncio
import logging
import os
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from typing import Any

import uvloop

from vicinal.core.errors import VicinalError
from vicinal.rpc.connection import RpcConnection

log = logging.getLogger(__name__)


@asynccontextmanager
async def child(
    module: str, arguments: list[str], channel: RpcConnection, niceness: int = 0
) -> AsyncIterator[None]:
    """Runs `python -m module arguments`, connected to `channel`, and ends it on the way out."""
    ours, theirs = socket.socketpair()
    with theirs:
        command = [sys.executable, "-m", module, str(theirs.fileno()), *arguments]
        process = subprocess.Popen(command, pass_fds=[theirs.fileno()], stdin=subprocess.DEVNULL)
    try:
        with suppress(OSError):  # From here, so that it covers the child's imports too.
            os.setpriority(os.PRIO_PROCESS, process.pid, os.nice(0) + niceness)
        await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=ours)
        yield
    finally:
        channel.close()
        process.kill()
        await asyncio.to_thread(process.wait)


def run_child(main: Callable[..., Coroutine[Any, Any, None]]) -> None:
    """The child's side. `main` takes the socket, then the arguments."""
    # Ctrl-C reaches the whole process group. The parent decides when we stop.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        uvloop.run(main(socket.socket(fileno=int(sys.argv[1])), *sys.argv[2:]))
    except (VicinalError, OSError) as error:
        log.error("%s", error)
        sys.exit(2)


async def join_parent(link: socket.socket, channel: RpcConnection) -> None:
    """Never returns. A child keeps nothing that needs saving, so it goes as soon as its parent does."""
    await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=link)
    await channel.closed.wait()
    os._exit(0)
