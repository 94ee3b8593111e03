"""Gives a message that is sent again the time that it had at first, on whichever hub it reaches.

A post with an `Idempotency-Key` and no time is dated in two steps. Its hub *proposes* its arrival, and waits
until all twins have that. By then it also has all that they proposed or decided before. It then *decides*: an
earlier decision stands, or else the earliest proposal. Merging takes the least, so order does not matter.

A twin that is out of touch may be deciding too, so the nodes are then the *witnesses*. Each keeps the first
proposal that it gets, and a hub decides only on one that most of them have kept.
"""

import hashlib
from collections.abc import Iterable

import msgspec

from vicinal.core.errors import Damaged
from vicinal.core.reports.post_keys import PostKeys
from vicinal.gateway.inputs.frames import FrameMemory
from vicinal.hub.log import CLAIMS
from vicinal.hub.readings import Block, compressed, decompressed

_PROPOSED = 1 << 62
"""Added to a proposal's milliseconds, so that any decision is less."""
_UNKNOWN = 2 * _PROPOSED
_Saved = tuple[dict[int, int], dict[int, float]]
_decode = msgspec.msgpack.Decoder(_Saved).decode


def tag_of(source: str, key: bytes, body: bytes) -> int:
    """Devices that count their keys from one do not meet, since each body names its device."""
    text = b"%b\0%b\0%b" % (source.encode(), key, body)
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest()) | 1


class Claims:
    def __init__(self) -> None:
        self.frames = FrameMemory()
        """LoRaWAN's, which need no key."""
        self._keys = PostKeys()
        self._unsaved: dict[int, int] = {}

    def is_decided(self, tag: int) -> bool:
        return self._keys.get(tag, _UNKNOWN) < _PROPOSED

    def propose(self, tag: int, ms: int) -> int:
        """One that is known stands even if it is later, since its hub may have decided on it, and died."""
        self._keys[tag] = self._unsaved[tag] = claim = self._keys.get(tag, _PROPOSED + ms)
        return claim % _PROPOSED

    def decide(self, tag: int, ms: int) -> int:
        self._keys[tag] = self._unsaved[tag] = ms = self._keys.get(tag, ms) % _PROPOSED
        return ms

    def decide_as_witnessed(self, tag: int, ms: int) -> int:
        """Zero if it knows of an earlier proposal, on which a twin may have decided."""
        if self._keys.get(tag, _UNKNOWN) < _PROPOSED + ms:
            return 0
        self._keys[tag] = self._unsaved[tag] = ms
        return ms

    def adopt(self, block: Block) -> None:
        """Takes a twin's, or those of an earlier run."""
        posts, frames = _saved_in([block])
        for tag, claim in posts.items():
            self._keys[tag] = min(claim, self._keys.get(tag, claim))
        self.frames.adopt(frames, block.stored_s)
        self._keys.forget_old(block.stored_s)

    def unsaved(self, now_s: float) -> list[Block]:
        """Takes what has changed. Such a block's `stored_s` is the time of its making."""
        if not (self._unsaved or self.frames.unsaved):
            return []
        saved, self._unsaved, self.frames.unsaved = (self._unsaved, self.frames.unsaved), {}, {}
        self._keys.forget_old(now_s)
        return [_block_of(saved, now_s)]


def merged(blocks: list[Block]) -> Block:
    return _block_of(_saved_in(blocks), max(each.stored_s for each in blocks))


def _block_of(saved: _Saved, made_s: float) -> Block:
    return Block(CLAIMS, compressed(msgspec.msgpack.encode(saved)), stored_s=made_s)


def _saved_in(blocks: Iterable[Block]) -> _Saved:
    posts: dict[int, int] = {}
    frames: dict[int, float] = {}
    for block in blocks:
        try:
            own_posts, own_frames = _decode(decompressed(block.data))
        except Damaged:
            continue  # A twin has them too.
        posts |= {tag: min(claim, posts.get(tag, claim)) for tag, claim in own_posts.items()}
        frames |= own_frames
    return posts, frames
