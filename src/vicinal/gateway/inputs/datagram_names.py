"""Reads the names in a datagram by the same rules as those in any other message."""

from vicinal.gateway.core import GatewayCore
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.inputs.readings import Sensors


class DatagramNames:
    def __init__(self, core: GatewayCore) -> None:
        self._core, self._file, self._sensors = core, core.file, Sensors(core.file)

    def check(self, readings: Datagram) -> bytes | None:
        """Notes readings from before their sensors were added. If an EUI is in the other case, it returns
        the datagram as the list spells it."""
        core, names = self._core, readings.sensors
        if core.file is not self._file:
            self._file, self._sensors = core.file, Sensors(core.file)
        if names != core.filing.lists[-1].buffer.names:
            names = tuple(map(self._sensors.as_listed, names))
        if core.timing.window_at(readings.time_s) < self._file.added_window:
            for name in names:
                if self._sensors.precedes_gateway(self._sensors.owner(name) or name, readings.time_s):
                    core.tally.add("unknown_sensor", name, lost=False)
        return None if names == readings.sensors else readings.renamed(names)
