"""`vicinal gateway` without the rest of the command line. A pole installs only this, and it is what runs."""

import argparse
import os
import sys
from functools import partial
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError, VicinalError
from vicinal.core.process import start_logging
from vicinal.gateway import control
from vicinal.site import paths


def _parser() -> argparse.ArgumentParser:
    style = partial(argparse.HelpFormatter, width=78)  # To measure the terminal it would load `shutil`.
    text = "This install holds only the gateway."
    top = argparse.ArgumentParser(prog="vicinal", description=text, formatter_class=style)
    text = "Run one gateway, or steer one that is running."
    commands = top.add_subparsers(required=True)
    parser = commands.add_parser("gateway", help=text, description=text, formatter_class=style)
    add, sending = parser.add_argument, parser.add_mutually_exclusive_group()
    add("site", metavar="SITE", type=Path, help="The site's folder, or this gateway's bundle.")
    add("--id", required=True, help="The gateway's id in sensors.csv.")
    add("--data", metavar="DIR", type=Path, help="Its spool. Default: inside SITE.")
    add("--mqtt", metavar="mqtt://HOST:PORT/TOPIC", default="", help="Also take readings from this broker.")
    add("--listen", metavar="HOST", default="", help="Take datagrams on this address. Default: loopback.")
    sending.add_argument("--hold", action="store_true", help="Make it stop sending, but go on spooling.")
    sending.add_argument("--resume", action="store_true", help="Make it send again.")
    add("--trust-clock", action="store_true", help="Send withheld reports that nothing speaks against.")
    add("--status", action="store_true", help="Print its backlog and counters as JSON.")
    return top


def _obey(options: argparse.Namespace) -> None:
    from vicinal.gateway.folder import Folder
    from vicinal.site.gateway_file import GatewayFile

    data = options.data or paths.gateway_data(options.site, options.id)
    orders = {
        control.hold: options.hold,
        control.resume: options.resume,
        control.trust_clock: options.trust_clock,
    }
    if not (options.status or any(orders.values())):
        from vicinal.gateway.service import run

        start_logging(options.id)
        run(options.site, options.id, data, options.mqtt, options.listen)
        return
    GatewayFile.load(options.site, options.id)
    Folder(data)
    if not (data / "spool").is_dir():
        raise InputError(f"no gateway has run on {data}; give the running gateway's folder with --data")
    for order in filter(orders.get, orders):
        order(data)
    if options.status:
        print(msgspec.json.format(msgspec.json.encode(control.read_status(data))).decode())


def main() -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        _obey(_parser().parse_args())
    except (VicinalError, OSError) as error:
        print(f"vicinal: {error}", file=sys.stderr)
        sys.exit(2)


if __name__ == "__main__":
    main()
