"""Bounds the posts that wait in a hub, by their number, their bytes and their age. Decisions only."""

from collections.abc import Sequence
from http import HTTPStatus

from vicinal.gateway.notices import Tally
from vicinal.hub.posting import Post, Posting

POSTS_MAX = 20_000
SMALL_BYTES = 4096
LARGE_BYTES_MAX = 8 << 20
"""Larger posts may have this much unanswered, which takes about two seconds to read.

So devices that send their stored readings all at once keep no live ones out.
"""
WAIT_S_MAX = 6.0
"""A post that has not been read after this long is refused, since its sender will soon give up."""
PARSING_S_MAX = 20.0
"""The same for each input's first large post, which is being parsed.

Under overload, each is nearly `WAIT_S_MAX` old when its turn comes, so by that limit none would be finished.
"""
TOO_MANY = "too many posts wait; send this again later"


class Admission:
    def __init__(self, posting: Posting, tally: Tally) -> None:
        self._posting, self._tally, self._large_bytes = posting, tally, 0

    def offer(self, post: Post, awake_s: float) -> None:
        """Queues it, or answers 429."""
        size, reply = len(post.payload), post.reply
        if self._posting.queued >= POSTS_MAX or (size > SMALL_BYTES and self._large_bytes >= LARGE_BYTES_MAX):
            self._refuse(post)
            return

        def answer(status: int, readings: int, problems: Sequence[str]) -> None:
            self._large_bytes -= size
            reply(status, readings, problems)

        if size > SMALL_BYTES:
            self._large_bytes, post.reply = self._large_bytes + size, answer
        post.queued_s = awake_s
        self._posting.waiting.append(post)

    def shed(self, awake_s: float) -> None:
        waiting, self._posting.waiting = self._posting.waiting, []
        first_large = {post.source: post for post in reversed(waiting) if post.is_large}
        for post in waiting:
            limit_s = PARSING_S_MAX if post is first_large.get(post.source) else WAIT_S_MAX
            if post.queued_s < awake_s - limit_s:
                self._refuse(post)
            else:
                self._posting.waiting.append(post)

    def _refuse(self, post: Post) -> None:
        self._tally.counts["held_back"] += 1
        post.reply(HTTPStatus.TOO_MANY_REQUESTS, 0, [TOO_MANY])
