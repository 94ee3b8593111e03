"""What a node's main process and its front ends say to each other."""

import msgspec


class _Message(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class Requests(_Message):
    """Gateways' requests. The reply says that the main process is ready for more."""

    each: list[tuple[int, str, bool, float, bytes]]
    """A number, the token's proof, whether the connection is new, when it was read, and the body."""


class Answers(_Message):
    each: list[tuple[int, int, int, bytes]]
    """The request's number, its gateway's rank in the order of reading, the status, and the body."""


class Drain(_Message):
    """Answered once all that has reached the front end has been passed on."""


class AskLoad(_Message):
    tokens: bytes | None
    """The gateways' `token_prefixes`, if they have changed."""


class Load(_Message):
    connections: int
    counters: dict[str, int]
    """Since the last `Load`."""
    problems: list[str]


class Ready(_Message):
    pass


MESSAGES = msgspec.msgpack.Decoder(Requests | Answers | Drain | AskLoad | Load | Ready)
