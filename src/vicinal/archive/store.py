"""A folder or an S3 bucket, as named objects that are written whole. Every call blocks."""

import configparser
import os
import secrets
import stat
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, lru_cache, partial
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple, TypeVar

import psutil
import pyarrow.fs

from vicinal.core.errors import Damaged, Refused, Unavailable
from vicinal.core.settings.archive_settings import S3, Address
from vicinal.site.files import PUBLIC, make_folder, write_atomic
from vicinal.site.paths import ARCHIVE_KEYS

T = TypeVar("T")
REST_S = 1.0
"""After a failure, calls fail at once for this long, so that those in a queue do not each wait in turn."""
SHARED_MODES = 0o775
"""The permissions that a store's folder passes on to those within it."""
ONE_PART_BYTES = 5_000_000
"""S3 takes no smaller part but the last, so Arrow sends nothing of such an object until it is closed."""


class RetryPolicy(NamedTuple):
    silence_s: float
    attempts: int


PATIENT, HASTY = RetryPolicy(8.0, 3), RetryPolicy(2.0, 1)
"""A node's reads are hasty, since each of three replicas is tried in turn."""


class Missing(Damaged):
    """The store answers, and lacks an object."""


class ObjectStore:
    """Raises `Missing` for an object that is not there, `Refused` for a write, or else `Unavailable`."""

    def __init__(self, url: str, root: str) -> None:
        self.url = url
        self.purpose = "the archive"
        """What errors call it."""
        self._root = root
        self._failures: dict[type[Unavailable], tuple[float, str]] = {}
        """Writes rest apart, since a store that is full can still be read, and freed."""

    @property
    def _files(self) -> pyarrow.fs.FileSystem:
        raise NotImplementedError

    def is_on_own_disk(self, data_dir: Path) -> bool:
        """Whether it would be lost with the machine that has this folder."""
        return False

    def put(self, name: str, data: bytes, headers: dict[str, str] | None = None) -> None:
        """A failure leaves the old object or the new one. A bucket serves it with these HTTP `headers`."""
        raise NotImplementedError

    def get(self, name: str, start: int = 0, size: int | None = None) -> bytes:
        """Up to `size` bytes from `start`, by default all."""

        def read(path: str) -> bytes:
            with self._files.open_input_file(path) as file:
                rest = file.size() - (first := min(start, file.size()))
                data: bytes = file.read_at(rest if size is None else min(rest, size), first)
                return data

        with self._explained(name) as path:
            return self._tried(partial(read, path))

    def list(self, folder: str) -> dict[str, float]:
        """The objects and folders directly in a folder, each with the time of its last change."""
        return {each.base_name: (each.mtime_ns or 0) / 1e9 for each in self._entries(folder)}

    def sizes(self, folder: str) -> dict[str, int]:
        """Of the objects directly in a folder."""
        return {each.base_name: each.size for each in self._entries(folder) if each.is_file}

    def folders(self, folder: str) -> set[str]:
        return {each.base_name for each in self._entries(folder) if not each.is_file}

    def delete(self, name: str) -> None:
        with suppress(Missing), self._explained(name) as path:
            self._remove(self._files.delete_file, path)

    def delete_folder(self, folder: str) -> None:
        with suppress(Missing), self._explained(folder) as path:
            self._remove(self._files.delete_dir, path)

    def _entries(self, folder: str) -> Sequence[pyarrow.fs.FileInfo]:
        with self._explained(folder) as path:
            selector = pyarrow.fs.FileSelector(path, allow_not_found=True)
            return self._tried(lambda: [*self._files.get_file_info(selector)])

    def _tried(self, read: Callable[[], T]) -> T:
        return read()

    def _remove(self, remove: Callable[[str], None], path: str) -> None:
        """The S3 client goes on to write a marker for the parent folder, which a full store refuses."""
        try:
            remove(path)
        except OSError:
            if self._files.get_file_info(path).type != pyarrow.fs.FileType.NotFound:
                raise
        self._failures.pop(Refused, None)

    @contextmanager
    def _explained(self, name: str, failure: type[Unavailable] = Unavailable) -> Iterator[str]:
        for kind in (Unavailable, failure):
            if (last := self._failures.get(kind)) and time.monotonic() - last[0] < REST_S:
                raise kind(last[1])
        try:
            yield f"{self._root}/{name}"
        except FileNotFoundError:
            raise Missing(f"{self.url} has lost {name}") from None
        except OSError as error:
            cause = f"cannot use {self.purpose} at {self.url}: {error}"
            self._failures[failure] = time.monotonic(), cause
            raise failure(cause) from None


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
            return next(filter(Path.exists, (Path(root), *Path(root).parents))).stat().st_dev in own

    def put(self, name: str, data: bytes, headers: dict[str, str] | None = None) -> None:
        """Whoever may read the store's folder may read the object, whatever the node's umask is."""
        with self._explained(name, Refused) as path:
            file, root = Path(path), Path(self._root)
            make_folder(file.parent)
            mode = root.stat().st_mode & SHARED_MODES
            for folder in takewhile(root.__ne__, file.parents):
                _allow(folder, mode)
            write_atomic(file, data)
            _allow(file, mode & PUBLIC)


def _allow(path: Path, mode: int) -> None:
    """Adds permissions. Some shares have none, and another node's user may own the path."""
    with suppress(OSError):
        if mode & ~(present := path.stat().st_mode):
            path.chmod(stat.S_IMODE(present) | mode)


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

    def put(self, name: str, data: bytes, headers: dict[str, str] | None = None) -> None:
        """Arrow cannot abort an upload: after a part has failed, it completes the object with the others.

        So an object of several parts is uploaded as a draft, which the store then copies in one step.
        """
        with self._explained(name, Refused) as path:
            if len(data) <= ONE_PART_BYTES:
                self._upload(path, data, headers)
                return
            folder, _, base = path.rpartition("/")
            draft = f"{folder}/.{base}.{secrets.token_hex(4)}.draft"
            try:
                self._upload(draft, data, headers)
                self._files.copy_file(draft, path)
            finally:
                with suppress(OSError):
                    self._files.delete_file(draft)

    def _upload(self, path: str, data: bytes, headers: dict[str, str] | None) -> None:
        with self._files.open_output_stream(path, compression=None, metadata=headers) as file:
            file.write(data)

    def _tried(self, read: Callable[[], T]) -> T:
        """The client learns how far its clock is from the store's only by being refused for that.

        So even a hasty read gets a second try if the first has cost next to nothing.
        """
        began_s = time.monotonic()
        try:
            return read()
        except OSError as error:
            is_prompt = time.monotonic() - began_s < self._retries.silence_s / 2
            if isinstance(error, FileNotFoundError) or self._retries.attempts > 1 or not is_prompt:
                raise
        return read()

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
        # No line can name this default section, so `[mirror]` inherits nothing from `[default]`.
        file = configparser.ConfigParser(default_section="", interpolation=None)
        key = secret = token = None
        profile = "default"
        if keys is None:
            key, secret, token = (os.getenv(name.upper()) for name in names)
            if not (key and secret):
                return {"anonymous": True}
        else:
            with suppress(configparser.Error, UnicodeError):  # Their messages would quote the secret.
                file.read_string(keys.decode("utf-8-sig"))
                profile = self._profile if self._profile in file else profile
                key, secret, token = (file.get(profile, name, fallback=None) for name in names)
        if not (key and secret):
            raise OSError(f"{self._keys} needs a line [{profile}], and under it {names[0]} and {names[1]}")
        return {"access_key": key, "secret_key": secret, "session_token": token}


def open_store(address: Address, site_path: Path, retries: RetryPolicy) -> ObjectStore:
    """Nothing is contacted yet."""
    url, endpoint, region, profile = address
    if url.startswith(S3):
        return Bucket(url, endpoint, region, site_path / ARCHIVE_KEYS, profile, retries)
    return Folder(site_path / Path(url.removeprefix("file://")).expanduser())
