"""Runs a coroutine on a virtual clock."""

import asyncio

from verification.simulation.loop import VirtualLoop


def run_virtual(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(story)
