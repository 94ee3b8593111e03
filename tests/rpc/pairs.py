"""Two joined ends of a connection."""

import asyncio

import msgspec

ANY = msgspec.msgpack.Decoder()


async def joined(channel, sock):
    await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=sock)
    return channel
