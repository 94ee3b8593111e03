"""`vicinal central`, with a `LogReplica` for its cell and a nats-server beside it."""

import argparse
from functools import partial
from pathlib import Path

from vicinal.central import cell, node
from vicinal.replication.tasks import together

from experiments.jetstream import server
from experiments.jetstream.replica import LogReplica


class LogNode(node.Node):
    async def run(self) -> None:
        await together(super().run(), server.keep_running(self._site.path, self._name, self._data_dir))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--node", required=True)
    parser.add_argument("--data", type=Path, required=True)
    given = parser.parse_args()
    cell.Replica = partial(LogReplica, server.Wiring.load(given.site).client, given.data)
    node.Node = LogNode
    node.run(given.site, given.node, given.data)


if __name__ == "__main__":
    main()
