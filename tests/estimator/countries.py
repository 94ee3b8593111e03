"""A synthetic country of slow devices, with what each would have read in every window."""

from dataclasses import replace

import numpy as np

from benchmarks.accuracy.national import Omniscient
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.synth.country import Network


def country(devices=600, windows=20, window_s=60, seed=0, **traits):
    """The layout, the values and which are silent as (windows, sensors), and which are never heard."""
    source = Omniscient(replace(Network(devices), **traits), windows * window_s / 60, seed)
    frames = list(source.windows(Timing(window_s, window_s)))
    layout = Layout(source.city, len(source.city), Timing(window_s, window_s // 10))
    values, silent = (np.hstack([getattr(each, name) for each in frames]).T for name in ("truth", "dropped"))
    return layout, values.astype(np.float64), silent, np.tile(source.never_heard, 2)
