"""A node's child processes. Each holds one end of a socket pair, and exits when that closes."""

import asyncio
import logging
import os
import select
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any

import uvloop

from vicinal.core.errors import VicinalError
from vicinal.core.process import die_with_parent
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.prefork import resumed

log = logging.getLogger(__name__)
BUFFER_BYTES = 1 << 20
"""Room for a cell's reports or its block, so that passing one does not take several turns of a busy loop."""


@asynccontextmanager
async def child(
    module: str,
    arguments: list[str],
    connection: RpcConnection,
    niceness: int = 0,
    shared: Sequence[int] = (),
    environment: Mapping[str, str] | None = None,
) -> AsyncIterator[int]:
    """Runs `python -Pm module arguments`, connected to `connection`, and ends it on the way out.

    It gives the process id. The child inherits the descriptors that are `shared`. This process's own
    variables win over `environment`. A `preforked` child is used if one waits.
    """
    ours, theirs = socket.socketpair()
    with theirs:
        for end in ours, theirs:
            with suppress(OSError):
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        arguments, descriptors = [str(theirs.fileno()), *arguments], [theirs.fileno(), *shared]
        process = resumed(module, arguments, descriptors, environment or {}) or subprocess.Popen(
            [sys.executable, "-Pm", module, *arguments],
            pass_fds=descriptors,
            stdin=subprocess.DEVNULL,
            env={**(environment or {}), **os.environ},
        )
    try:
        with suppress(OSError):  # From here, so that it covers the child's imports too.
            os.setpriority(os.PRIO_PROCESS, process.pid, os.nice(0) + niceness)
        await asyncio.get_running_loop().create_unix_connection(lambda: connection, sock=ours)
        yield process.pid
    finally:
        connection.close()
        process.kill()
        await asyncio.to_thread(process.wait)


def run_child(main: Callable[..., Coroutine[Any, Any, None]]) -> None:
    """The child's side. `main` takes the socket, then the arguments."""
    # Ctrl-C reaches the whole process group. The parent decides when we stop.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # The parent's end frees the folder's lock, so no job may go on writing there.
    die_with_parent()
    link, hang_ups = socket.socket(fileno=int(sys.argv[1])), select.poll()
    hang_ups.register(link, select.POLLHUP)
    if hang_ups.poll(0):  # The parent ended even sooner.
        return
    try:
        uvloop.run(main(link, *sys.argv[2:]))
    except (VicinalError, OSError) as error:
        log.error("%s", error)
        sys.exit(2)


async def join_parent(link: socket.socket, connection: RpcConnection) -> None:
    """Serves the parent, and exits the process as soon as it goes. A child keeps nothing to save."""
    await asyncio.get_running_loop().create_unix_connection(lambda: connection, sock=link)
    await connection.closed.wait()
    os._exit(0)
