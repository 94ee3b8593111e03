"""Calls the MODULE:FUNCTION on the command line, with the arguments in a JSON file, typed as annotated."""

import pkgutil
import sys
import typing
from pathlib import Path

import msgspec


def main() -> None:
    function = pkgutil.resolve_name(sys.argv[1])
    types = [kind for name, kind in typing.get_type_hints(function).items() if name != "return"]
    arguments = msgspec.json.decode(Path(sys.argv[2]).read_bytes())
    function(*(msgspec.convert(argument, kind) for argument, kind in zip(arguments, types, strict=False)))
