"""The archive's store, as a folder that can fail. It stands in for `vicinal.testing.minio`."""

import signal
import time
from importlib import import_module

from vicinal.archive.store import HASTY, Folder


class FolderStore:
    endpoint = ""

    def __init__(self, folder, old_package=""):
        folder.mkdir(parents=True)
        self.url, self.process = str(folder), self
        self._folder, self._down, self._stalled = folder, False, False
        for package in filter(None, ("vicinal", old_package)):
            self._take_over(import_module(f"{package}.archive.store").Folder)

    def _take_over(self, sort):
        files, put = sort(self._folder)._files, sort.put
        sort._files = property(lambda _: self._answer() or files)
        sort.put = lambda store, name, data: self._put(put, store, name, data)
        sort.is_on_own_disk = lambda *_: False

    def write_keys(self, site_path):
        pass

    def bucket(self):
        return Folder(self._folder)

    def start(self):
        self._down = False

    def kill(self):
        self._down = True

    def send_signal(self, number):
        self._stalled = number == signal.SIGSTOP

    def _put(self, put, store, name, data):
        with store._explained(name):
            self._answer()
        put(store, name, data)

    def _answer(self):
        if self._stalled:
            time.sleep(HASTY.silence_s)
        if self._down or self._stalled:
            raise OSError("the store does not answer")
