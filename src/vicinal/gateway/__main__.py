"""`python -m vicinal.gateway SITE ID DATA MQTT LISTEN`: the process that `vicinal gateway` becomes."""

import sys
from pathlib import Path

from vicinal.core.errors import VicinalError
from vicinal.core.logs import start_logging
from vicinal.gateway.service import run

if __name__ == "__main__":
    site, gateway_id, data, *options = sys.argv[1:]
    start_logging(gateway_id)
    try:
        run(Path(site), gateway_id, Path(data), *options)
    except (VicinalError, OSError) as error:
        print(f"vicinal: {error}", file=sys.stderr)
        sys.exit(2)
