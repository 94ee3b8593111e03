"""Builds the command line from the modules in `commands`."""

import importlib
import io
import os
import pkgutil
import sys
from typing import Annotated

import typer

from vicinal import __version__
from vicinal.cli import commands
from vicinal.core.errors import VicinalError


def build(names: list[str]) -> typer.Typer:
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

    @app.callback()
    def vicinal(
        version: Annotated[
            bool, typer.Option("--version", help="Print the release.", callback=_print_version, is_eager=True)
        ] = False,
    ) -> None:
        """City sensor readings, with honest bounds, that keep coming when gateways die."""

    for name in names:
        module = importlib.import_module(f"{commands.__name__}.{name}")
        command = module.command
        spelling = name.rstrip("_").replace("_", "-")
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=spelling)
        else:
            app.command(spelling, context_settings=getattr(module, "CONTEXT", None))(command)
    return app


def _print_version(asked: bool) -> None:
    if asked:
        print(f"vicinal {__version__}")
        raise typer.Exit


def main() -> None:
    # The matrices are small and the processes many, so BLAS threads only cost memory and latency.
    for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"):
        os.environ.setdefault(variable, "1")
    if isinstance(sys.stdout, io.TextIOWrapper):  # An id may have letters that the terminal lacks.
        sys.stdout.reconfigure(errors="backslashreplace")
    names = [module.name for module in pkgutil.iter_modules(commands.__path__)]
    asked = [name for name in names if name in sys.argv[1:2]]
    try:
        build(asked or names)(prog_name="vicinal")
    except (VicinalError, OSError) as error:
        about_file = isinstance(error, OSError) and error.filename and f"{error.filename}: {error.strerror}"
        print(f"vicinal: {about_file or error}", file=sys.stderr)
        sys.exit(2)
