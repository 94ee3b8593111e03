"""A live city with light gateways, and with readers whose every answer is checked."""

import math
from collections.abc import Sequence

from vicinal.core.process import usable_cores
from vicinal.live.deployment import in_groups
from vicinal.live.harness import LiveCity
from vicinal.testing.bench import light, tape
from vicinal.testing.readers import load_generator


class MeasuredCity(LiveCity):
    def start_light(self, gateways: Sequence[str], cores: Sequence[int] = ()) -> None:
        """Starts these gateways in a few processes, which play their part in the outage by themselves."""
        count = light.processes_for(len(gateways), len(cores or usable_cores()))
        for number in range(count):
            name = f"light{number}"
            group = [gateway for reel in tape.reels(gateways)[number::count] for gateway in reel]
            data = {gateway: str(self.gateway_data(gateway)) for gateway in group}
            self._call(name, "vicinal.testing.bench.light:run", str(self.records), data, name, cores=cores)
            self._hosts.update(dict.fromkeys(group, name))

    def start_clients(self, reads: float = 0, cores: Sequence[int] = ()) -> None:
        """The observer, and a crowd that makes `reads` more a second. They write to `records`."""
        for number, cells in enumerate(in_groups([cell.id for cell in self.cells], 2)):
            name = f"observer{number}"
            self._call(
                name, "vicinal.testing.readers.observer:observe", str(self.records), cells, cores=cores
            )
            self._tasks.append(name)
        processes = math.ceil(reads / load_generator.RATE_PER_PROCESS)
        for number in range(processes):
            self._call(
                f"crowd{number}",
                "vicinal.testing.readers.load_generator:read",
                str(self.records),
                reads / processes,
                number,
                [cell.id for cell in self.cells],
                cores=cores,
            )
            self._tasks.append(f"crowd{number}")

    def score(self) -> None:
        """Checks every answer that the clients got, and writes each cell's findings to `records`."""
        crowds = list(self.records.glob("crowd*/"))
        for crowd in crowds:
            self.start(f"tabulate-{crowd.name}", "vicinal.testing.bench.judge:tabulate", str(crowd))
        self.join([f"tabulate-{crowd.name}" for crowd in crowds])
        for cells in in_groups([cell.id for cell in self.cells], 2 * len(usable_cores())):
            for cell in cells:
                self._call(f"score-{cell}", "vicinal.testing.bench.judge:score_cell", str(self.records), cell)
            self.join([f"score-{cell}" for cell in cells])
