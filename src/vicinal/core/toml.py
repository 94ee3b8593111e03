"""Reads the TOML files that people edit."""

import re
import tomllib
from pathlib import Path
from typing import Any

_HINTS = {
    r"=[\s\[]*[\u2018\u2019\u201c\u201d\u201e\u00ab]": 'use plain quotes ("), not curly ones',
    r"=\s*-?\d+,\d+\s*(#|$)": "write a number with a decimal point, and no separator of thousands",
    r"=\s*((?!true|false)[^\W\d]|\d+:\d)": 'put text in quotes (")',
}
"""By what follows a line's key."""


def read_toml(path: Path) -> dict[str, Any]:
    """Raises `ValueError` with the likely remedy. It never quotes the line, which may hold a password."""
    try:
        return tomllib.loads(text := path.read_text("utf-8-sig"))
    except UnicodeDecodeError:
        raise ValueError("it is not UTF-8 text; save it again with the encoding UTF-8") from None
    except tomllib.TOMLDecodeError as error:
        number = re.search(r"\(at line (\d+), column \d+\)$", str(error))
        line = text.split("\n")[int(number[1]) - 1] if number else ""
        hints = (f"; {hint}" for sign, hint in _HINTS.items() if re.match(f"[^=]*{sign}", line, re.I))
        raise ValueError(f"{error}{next(hints, '')}") from None
