"""A folder or an S3 bucket, as named objects that are written whole. Every call blocks."""

import configparser
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, lru_cache
from pathlib import Path
from typing import NamedTuple

import psutil
import pyarrow.fs

from vicinal.core.archive_settings import S3, Address, ArchiveSettings
from vicinal.core.errors import Damaged, Unavailable
from vicinal.site.files import make_folder, write_atomic
from vicinal.site.paths import ARCHIVE_KEYS

REST_S = 1.0
"""After a failure, calls fail at once for this long, so that those in a queue do not each wait in turn."""


class RetryPolicy(NamedTuple):
    silence_s: float
    attempts: int


PATIENT, HASTY = RetryPolicy(8.0, 3), RetryPolicy(2.0, 1)
"""A node's reads are hasty, since each of three replicas is tried in turn."""


class Missing(Damaged):
    """The store answers, and lacks an object."""


class ObjectStore:
    """Raises `Missing` for an object that is not there, and `Unavailable` for any other failure."""

    def __init__(self, url: str, root: str) -> None:
        self.url = url
        self._root = root
        self._failure = float("-inf"), ""

    @property
    def _files(self) -> pyarrow.fs.FileSystem:
        raise NotImplementedError

    def is_on_own_disk(self, data_dir: Path) -> bool:
        """Whether it would be lost with the machine that has this folder."""
        return False

    def put(self, name: str, data: bytes) -> None:
        with self._explained(name) as path, self._files.open_output_stream(path, compression=None) as file:
            file.write(data)

    def get(self, name: str, start: int = 0, size: int | None = None) -> bytes:
        """Up to `size` bytes from `start`, by default all."""
        with self._explained(name) as path, self._files.open_input_file(path) as file:
            start = min(start, file.size())
            data: bytes = file.read_at(min(file.size() - start, file.size() if size is None else size), start)
            return data

    def list(self, folder: str) -> dict[str, float]:
        """The objects and folders directly in a folder, each with the time of its last change."""
        with self._explained(folder) as path:
            found = self._files.get_file_info(pyarrow.fs.FileSelector(path, allow_not_found=True))
            return {each.base_name: (each.mtime_ns or 0) / 1e9 for each in found}

    def delete(self, name: str) -> None:
        with suppress(Missing), self._explained(name) as path:
            self._files.delete_file(path)

    def delete_folder(self, folder: str) -> None:
        with suppress(Missing), self._explained(folder) as path:
            self._files.delete_dir(path)

    @contextmanager
    def _explained(self, name: str) -> Iterator[str]:
        if time.monotonic() - self._failure[0] < REST_S:
            raise Unavailable(self._failure[1])
        try:
            yield f"{self._root}/{name}"
        except FileNotFoundError:
            raise Missing(f"{self.url} has lost {name}") from None
        except OSError as error:
            self._failure = time.monotonic(), f"cannot use the archive at {self.url}: {error}"
            raise Unavailable(self._failure[1]) from None


class Folder(ObjectStore):
    def __init__(self, path: Path) -> None:
        super().__init__(str(path), str(path.absolute()))

    @cached_property
    def _files(self) -> pyarrow.fs.FileSystem:
        return pyarrow.fs.LocalFileSystem()

    def is_on_own_disk(self, data_dir: Path) -> bool:
        """Whether the folder is local. One in memory is, and so is a mount point with nothing mounted."""
        in_memory = [each for each in psutil.disk_partitions(all=True) if each.fstype in ("tmpfs", "ramfs")]
        own = set()
        for path in (str(data_dir), "/", *(each.mountpoint for each in psutil.disk_partitions() + in_memory)):
            with suppress(OSError):
                own.add(Path(path).stat().st_dev)
        with self._explained("") as root:
            return Path(root).stat().st_dev in own

    def put(self, name: str, data: bytes) -> None:
        with self._explained(name) as path:
            make_folder(Path(path).parent)
            write_atomic(Path(path), data)


class Bucket(ObjectStore):
    def __init__(
        self, url: str, endpoint: str, region: str, keys: Path, profile: str, retries: RetryPolicy = PATIENT
    ) -> None:
        super().__init__(url, url.removeprefix(S3).rstrip("/"))
        self._region = region or os.getenv("AWS_REGION") or os.getenv("AWS_DEFAULT_REGION") or "us-east-1"
        self._endpoint = endpoint or os.getenv("AWS_ENDPOINT_URL") or f"s3.{self._region}.amazonaws.com"
        self._keys, self._profile, self._retries = keys, profile, retries
        self._client_for = lru_cache(1)(self._client)

    @property
    def _files(self) -> pyarrow.fs.FileSystem:
        """The keys can be renewed at any time."""
        try:
            keys = self._keys.read_bytes()
        except FileNotFoundError:
            keys = None
        return self._client_for(keys)

    def _client(self, keys: bytes | None) -> pyarrow.fs.FileSystem:
        """The client is told everything, since it would ask a metadata service for what it lacks."""
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        return pyarrow.fs.S3FileSystem(
            **self._credentials(keys),
            region=self._region,
            endpoint_override=self._endpoint.rstrip("/"),
            connect_timeout=self._retries.silence_s,
            request_timeout=self._retries.silence_s,
            retry_strategy=pyarrow.fs.AwsStandardS3RetryStrategy(self._retries.attempts),
            background_writes=False,
        )

    def _credentials(self, keys: bytes | None) -> dict[str, object]:
        """From the site's file of keys, which is like `~/.aws/credentials`, or else from the environment."""
        names = ("aws_access_key_id", "aws_secret_access_key", "aws_session_token")
        file = configparser.ConfigParser(default_section="default", interpolation=None)
        key = secret = token = None
        if keys is None:
            key, secret, token = (os.getenv(name.upper()) for name in names)
            if not (key and secret):
                return {"anonymous": True}
        else:
            with suppress(configparser.Error, UnicodeError):  # Their messages would quote the secret.
                file.read_string(keys.decode("utf-8-sig"))
                section = file[self._profile if self._profile in file else "default"]
                key, secret, token = (section.get(name) for name in names)
        if not (key and secret):
            raise OSError(f"{self._keys} needs a line [default], and under it {names[0]} and {names[1]}")
        return {"access_key": key, "secret_key": secret, "session_token": token}


def open_store(address: Address, site_path: Path, retries: RetryPolicy) -> ObjectStore:
    """Nothing is contacted yet."""
    url, endpoint, region, profile = address
    if url.startswith(S3):
        return Bucket(url, endpoint, region, site_path / ARCHIVE_KEYS, profile, retries)
    return Folder(site_path / Path(url.removeprefix("file://")).expanduser())


def open_stores(settings: ArchiveSettings, site_path: Path, retries: RetryPolicy) -> list[ObjectStore]:
    return [open_store(each, site_path, retries) for each in settings.stores]
