"""Makes the table of `vicinal devices` for a node's map. It is a child process, which writes Arrow."""

import os
import sys
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

from vicinal.core.errors import VicinalError
from vicinal.core.process import die_with_parent
from vicinal.quality.source import opened

PATIENCE_S = 30.0


def main() -> None:
    die_with_parent()
    os.nice(19)
    with suppress(OSError):  # If memory runs out, the kernel is to kill this process and not the node.
        Path("/proc/self/oom_score_adj").write_text("1000")
    try:
        with opened(Path(sys.argv[1]), PATIENCE_S) as source:
            table = source.devices().table()
    except VicinalError as error:
        sys.exit(str(error))
    with pa.ipc.new_stream(sys.stdout.buffer, table.schema) as stream:
        stream.write_table(table)
    sys.stdout.buffer.flush()
    os._exit(0)  # A thread that is still in Arrow while the interpreter shuts down aborts the process.


if __name__ == "__main__":
    main()
