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
from vicinal.core.reports.post_keys import PostKeys, has_expired
from vicinal.gateway.inputs import frames as lorawan
from vicinal.hub.frames import FrameRuns
from vicinal.hub.log import CLAIMS
from vicinal.hub.readings import Block, compressed, decompressed

KEPT_S = lorawan.MEMORY_S
"""How long the log keeps claims. Frames need longer than keys."""
_PROPOSED = 1 << 62
"""Added to a proposal's milliseconds, so that any decision is less."""
_UNKNOWN = 2 * _PROPOSED
_Saved = tuple[dict[int, int], dict[int, float]]
_decode = msgspec.msgpack.Decoder(_Saved).decode


def tag_of(source: str, key: bytes, body: bytes) -> int:
    """Devices that count their keys from one do not meet, since each body names its device."""
    text = b"%b\0%b\0%b" % (source.encode(), key, body)
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest()) | 1


def _standing(one: int, other: int) -> int:
    """Of two claims of a tag the least stands, unless the other is of a later use of the key."""
    earlier, later = sorted((one, other), key=lambda claim: claim % _PROPOSED)
    return later if has_expired(earlier % _PROPOSED, later % _PROPOSED) else min(one, other)


class Claims:
    """Its memory ages by `Now.awake_s`, so no wrong clock here or on a twin cuts that short."""

    def __init__(self, awake_s: float) -> None:
        self.frames = FrameRuns(awake_s)
        """LoRaWAN's, which need no key."""
        self._keys = PostKeys()
        self._unsaved: dict[int, int] = {}

    def _claim(self, tag: int, ms: int, default: int = _UNKNOWN) -> int:
        """The one that holds for a post that came at `ms`."""
        claim = self._keys.get(tag, 0)
        return claim if claim and not has_expired(claim % _PROPOSED, ms) else default

    def is_decided(self, tag: int, ms: int) -> bool:
        return self._claim(tag, ms) < _PROPOSED

    def propose(self, tag: int, ms: int) -> int:
        """One that is known stands even if it is later, since its hub may have decided on it, and died."""
        self._keys[tag] = self._unsaved[tag] = claim = self._claim(tag, ms, _PROPOSED + ms)
        return claim % _PROPOSED

    def decide(self, tag: int, ms: int) -> int:
        self._keys[tag] = self._unsaved[tag] = ms = self._claim(tag, ms, ms) % _PROPOSED
        return ms

    def decide_as_witnessed(self, tag: int, ms: int, witnessed_ms: int) -> int:
        """Zero if the witnesses' time has expired, or if a twin may have decided on an earlier proposal."""
        if has_expired(witnessed_ms, ms) or self._claim(tag, ms) < _PROPOSED + witnessed_ms:
            return 0
        self._keys[tag] = self._unsaved[tag] = witnessed_ms
        return witnessed_ms

    def adopt(self, block: Block) -> None:
        """Takes a twin's, or those of an earlier run."""
        posts, frames = _saved_in([block])
        for tag, claim in posts.items():
            known = self._keys.get(tag, 0)
            self._keys[tag] = _standing(claim, known) if known else claim
        self.frames.adopt(frames, block.stored_s)

    def unsaved(self, wall_s: float, awake_s: float) -> list[Block]:
        """Takes what has changed. The block's `stored_s` is when it was made, or its latest key's time."""
        self._keys.forget_old(awake_s)
        self.frames.forget_old(awake_s)
        if not (self._unsaved or self.frames.unsaved):
            return []
        saved, self._unsaved, self.frames.unsaved = (self._unsaved, self.frames.unsaved), {}, {}
        return [_block_of(saved, max([wall_s, *(each % _PROPOSED / 1000 for each in saved[0].values())]))]


def kept_from(block: Block, now_s: float) -> Block:
    """A twin's claims, which stay their whole time in this log even if the twin's clock is behind."""
    return msgspec.structs.replace(block, stored_s=max(block.stored_s, now_s))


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
        posts |= own_posts | {tag: _standing(posts[tag], own_posts[tag]) for tag in own_posts.keys() & posts}
        frames |= own_frames
    return posts, frames
