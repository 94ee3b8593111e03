"""What would have been published, had some gateways been dead: the real estimator, without their data."""

from collections.abc import Collection

import numpy as np

from vicinal.publisher.publisher import Publisher
from vicinal.results.block import Block


def had_they_died(
    publisher: Publisher, block: Block, gateways: Collection[str], windows: int
) -> tuple[Block, int]:
    """The block after that many windows of their silence, and how many the model had the past for.

    The publisher must have lately absorbed the block. It is spoiled, so give it a copy of the real one.
    """
    city, window = publisher.layout.city, block.summary.window
    dead = np.flatnonzero(np.isin(city.gateway, [city.gateway_index.get(name, -1) for name in gateways]))
    remembered, heard = publisher.estimator.remembered(window)
    windows = max(min(windows, (window - remembered.start) // 2), 1)
    publisher.estimator.suppose_silent(dead, remembered.stop - 1 - window + windows)
    return publisher.rebuilt(block, heard, dead), windows
