"""Opens a TCP connection, for a caller that must tell that step from the TLS handshake after it."""

import asyncio
import socket
from contextlib import ExitStack


async def open_socket(host: str, port: int) -> socket.socket:
    """Tries each of the host's addresses in turn. Raises `OSError`."""
    loop, failure = asyncio.get_running_loop(), OSError(f"{host} has no address")
    try:  # A literal address need not wait for a thread.
        addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        addresses = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    for family, *_, address in addresses:
        with ExitStack() as stack:
            try:
                opened = stack.enter_context(socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
                opened.setblocking(False)
                await loop.sock_connect(opened, address)
            except OSError as error:
                failure = error
            else:
                stack.pop_all()
                return opened
    raise failure
