"""Prints tables and text for people."""

from collections.abc import Iterable

from rich.console import Console, RenderableType


def show(parts: Iterable[RenderableType]) -> None:
    console = Console()
    if not console.is_terminal:
        console.width = 200
    for part in parts:
        console.print(part)
