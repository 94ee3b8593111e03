"""Refusals that only the HTTP API makes, and the status and code of every refusal."""

from vicinal.core.errors import Damaged, InputError, Unavailable, VicinalError


class Unauthorized(InputError):
    """The request carries no valid token."""


class Forbidden(InputError):
    """The request names a host under which the site is not served."""


class NotFound(InputError):
    """No plan has ever held this id."""


class NotPublished(VicinalError):
    """A majority confirmed that there is no such result yet."""


class Superseded(VicinalError):
    """The block with this name has been revised since."""


class Overloaded(Unavailable):
    """This node has no room for the request. Another may."""


class RateLimited(Unavailable):
    """This reader has used up its share of this node."""


class Unconfirmed(Unavailable):
    """Until more replicas have caught up, a history can begin no earlier than `readable_from`."""

    def __init__(self, detail: str, readable_from: str) -> None:
        super().__init__(detail)
        self.readable_from = readable_from


class DamagedWindow(Damaged):
    def __init__(self, detail: str, window: int) -> None:
        super().__init__(detail, window)
        self.window = window

    def __str__(self) -> str:
        return str(self.args[0])


REFUSALS: dict[type[VicinalError], tuple[int, str]] = {
    InputError: (400, "bad_request"),
    Unauthorized: (401, "unauthorized"),
    Forbidden: (403, "forbidden"),
    NotFound: (404, "not_found"),
    NotPublished: (404, "not_published"),
    Superseded: (410, "superseded"),
    RateLimited: (429, "rate_limited"),
    Unavailable: (503, "unavailable"),
    Overloaded: (503, "overloaded"),
    Damaged: (503, "damaged"),
}


def refusal_of(error: VicinalError) -> tuple[int, str]:
    return next((REFUSALS[kind] for kind in type(error).__mro__ if kind in REFUSALS), REFUSALS[Unavailable])


def error_of(code: str, detail: str) -> VicinalError:
    """The reverse, for clients."""
    return next((kind for kind, (_, name) in REFUSALS.items() if name == code), Unavailable)(detail)
