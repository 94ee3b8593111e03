"""TLS settings that follow their files, so that a renewed certificate needs no restart."""

import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.settings import MqttSettings
from vicinal.site.files import version_of


class RenewingContext(ssl.SSLContext):
    """Gives each new connection a context of the files as they are, or the last if they are unusable.

    Raises `InputError` if they are unusable at the start.
    """

    def __new__(cls, *_: object) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(
        self, files: list[str | None], load: Callable[[], ssl.SSLContext], complain: Callable[[str], None]
    ) -> None:
        self._paths, self._load, self._complain = [Path(each) for each in files if each], load, complain
        try:
            self._versions, self._context = list(map(version_of, self._paths)), load()
        except OSError as error:
            raise InputError(self._trouble(error)) from None

    def wrap_socket(self, *args: Any, **options: Any) -> ssl.SSLSocket:
        return self._current().wrap_socket(*args, **options)

    def wrap_bio(self, *args: Any, **options: Any) -> ssl.SSLObject:
        return self._current().wrap_bio(*args, **options)

    def _current(self) -> ssl.SSLContext:
        try:
            if (versions := list(map(version_of, self._paths))) != self._versions:
                self._versions, self._context = versions, self._load()
        except OSError as error:
            self._complain(f"{self._trouble(error)}; the old ones stay in use")
        return self._context

    def _trouble(self, error: OSError) -> str:
        return f"cannot load the certificates in {', '.join(map(str, self._paths))}: {error}"


def broker_context(settings: MqttSettings) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=settings.ca_file)
    if settings.cert_file:
        context.load_cert_chain(settings.cert_file, settings.key_file)
    return context
