"""`vicinal gateway`"""

import os
import sys

import typer

CONTEXT = {"allow_extra_args": True, "ignore_unknown_options": True, "help_option_names": []}
"""The options are parsed by `vicinal.gateway`, which a pole installs without this command line."""


def command(context: typer.Context) -> None:
    """Run one gateway, or steer one that is running."""
    # A fresh interpreter under the same process id, so that this command line does not stay in memory.
    os.execv(sys.executable, [sys.executable, "-Pm", "vicinal.gateway", "gateway", *context.args])
