"""Chooses the parser for an input's format."""

from collections.abc import Callable

from vicinal.core.quantities.kinds import Kinds
from vicinal.gateway.inputs.frames import FrameMemory
from vicinal.gateway.inputs.mapping import MappedParser
from vicinal.gateway.inputs.readings import Message, Parsed, Sensors
from vicinal.gateway.inputs.senml import SenmlParser
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.inputs.unread import Counters

Parser = Callable[[Message, Sensors], Parsed]
"""Raises `InputError` for a message that is wrong as a whole."""


def parser_of(
    settings: PayloadSettings, kinds: Kinds, frames: FrameMemory, period_s: float, counters: Counters
) -> Parser:
    if settings.format == "senml":
        return SenmlParser(settings, kinds)
    return MappedParser(settings, kinds, frames, period_s, counters)
