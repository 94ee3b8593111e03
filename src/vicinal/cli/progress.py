"""Progress bars, which show only on a terminal."""

from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, TypeVar

if TYPE_CHECKING:
    from rich.progress import Progress

T = TypeVar("T")


def progress_bars() -> "Progress":
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    return Progress(console=console, transient=True, disable=not console.is_terminal)


def track(steps: Iterable[T], description: str, total: int | None = None) -> Iterator[T]:
    """Yields `steps`, with one bar."""
    with progress_bars() as progress:
        yield from progress.track(steps, total, description=description)
