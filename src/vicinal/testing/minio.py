"""A real S3 server on loopback, with one bucket."""

import os
import secrets
import socket
import subprocess
import time
from pathlib import Path
from typing import Self

from vicinal.archive.store import Bucket
from vicinal.core.errors import Unavailable
from vicinal.site import paths
from vicinal.site.files import SECRET, write_atomic

START_S = 60.0


class Minio:
    url = "s3://history/vicinal"

    def __init__(self, folder: Path) -> None:
        self._folder, self._secret = folder, secrets.token_hex(16)
        self.objects = folder / self.url.removeprefix("s3://")
        """MinIO keeps each as a folder of its name."""
        self._reserved = socket.socket()  # It keeps the port through a restart.
        self._reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reserved.bind(("127.0.0.1", 0))
        self._address = f"127.0.0.1:{self._reserved.getsockname()[1]}"
        self.endpoint = f"http://{self._address}"

    def __enter__(self) -> Self:
        self.objects.parent.mkdir(parents=True)
        self.write_keys(self._folder.parent)
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        self._reserved.close()

    def write_keys(self, site_path: Path) -> None:
        keys = f"[default]\naws_access_key_id = vicinal\naws_secret_access_key = {self._secret}\n"
        write_atomic(site_path / paths.ARCHIVE_KEYS, keys.encode(), SECRET)

    def bucket(self) -> Bucket:
        return Bucket(
            self.url, self.endpoint, "us-east-1", self._folder.parent / paths.ARCHIVE_KEYS, "default"
        )

    def start(self) -> None:
        settings = {"ROOT_USER": "vicinal", "ROOT_PASSWORD": self._secret, "BROWSER": "off", "UPDATE": "off"}
        certificates = str(self._folder.parent / "certificates")
        self.process = subprocess.Popen(
            [
                "minio",
                "server",
                "--quiet",
                "--certs-dir",
                certificates,
                "--address",
                self._address,
                self._folder,
            ],
            env=os.environ | {f"MINIO_{name}": value for name, value in settings.items()},
        )
        until_s = time.monotonic() + START_S
        while True:
            try:
                self.bucket().list("")
            except Unavailable:
                if time.monotonic() > until_s:
                    self.kill()
                    raise
                time.sleep(0.2)
            else:
                return

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
