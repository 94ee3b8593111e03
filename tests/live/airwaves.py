"""Catches what a feeder sends."""

import socket
import time

from vicinal.core.timing import Timing
from vicinal.gateway import control

TIMING = Timing()


class Airwaves:
    """Stands in for the clock and the socket, and notes what is sent when."""

    def __init__(self, monkeypatch, site):
        self.now_s, self.sent, self.held = 1_800_000_003.0, [], {}
        self.site = site
        monkeypatch.setattr(time, "time", lambda: self.now_s)
        monkeypatch.setattr(time, "sleep", self.sleep)
        monkeypatch.setattr(socket.socket, "sendto", lambda _, *what: self.sent.append((self.now_s, *what)))

    def sleep(self, seconds):
        until_s = self.now_s + max(seconds, 1e-6)
        if (window := TIMING.window_at(self.now_s)) < TIMING.window_at(until_s):
            gateways = self.site.plans[0].city.gateway_ids
            self.held[window] = {g for g in gateways if control.is_held(self.site.gateway_data_dir(g))}
        self.now_s = until_s
