"""Which clock made a reading's stamp. That decides what an error of the gateway's clock means for it."""

from enum import IntEnum


class Stamper(IntEnum):
    """The first two are bits, so that a sensor whose readings have both counts as `EITHER`."""

    SENSOR = 1
    """A clock that is not this machine's. The stamp is part of the reading, and is never moved."""
    GATEWAY = 2
    """This machine's clock, perhaps before it was last set or booted."""
    EITHER = 3
    """The input does not say."""
    ARRIVAL = 6
    """This machine's clock, as the message came."""
    UNDATED = 7
    """The same, but the message may have waited for any time."""


BY_SETTING = {"sensor": Stamper.SENSOR, "gateway": Stamper.GATEWAY, None: Stamper.EITHER}
