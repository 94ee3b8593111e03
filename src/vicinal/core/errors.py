"""Errors whose message is meant for the user. Anything else that is raised is a bug."""


class VicinalError(Exception):
    """Names the cause, and the remedy where there is one."""


class InputError(VicinalError):
    """A file, an argument or a request is wrong. Trying it again cannot help."""


class Unavailable(VicinalError):
    """No safe answer can be given now. Another node, or a later try, may give one."""


class Damaged(VicinalError):
    """Stored bytes failed their check."""


class TooNew(InputError):
    """A later release made it, and this one cannot work with it."""


class AskerBehind(Unavailable):
    """The asker lacks an edit that a peer uses. Only a refusal's text passes between processes."""

    TEXT = "answers once the asker has fetched edit"


class Refused(Unavailable):
    """An archive's store did not take a write, as when it is full."""
