"""The archive's store, as a folder that can fail. It stands in for `vicinal.testing.minio`."""

import signal
import time

from vicinal.archive.store import HASTY, Folder


class FolderStore:
    endpoint = ""

    def __init__(self, folder):
        folder.mkdir(parents=True)
        self.url, self.process = str(folder), self
        self._folder, self._down, self._stalled = folder, False, False
        files, put = Folder(folder)._files, Folder.put
        Folder._files = property(lambda _: self._answer() or files)
        Folder.put = lambda store, name, data: self._put(put, store, name, data)
        Folder.is_on_own_disk = lambda *_: False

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
