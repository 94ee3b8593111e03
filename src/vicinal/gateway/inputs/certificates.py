"""TLS settings that follow their files, so that a renewed certificate needs no restart."""

import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.settings import MqttSettings
from vicinal.site.renewal import Renewed


class RenewingContext(ssl.SSLContext):
    """Gives each new connection a context of the files as they are, or the last if they are unusable.

    Raises `InputError` if they are unusable at the start.
    """

    def __new__(cls, *_: object) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(
        self, files: list[str | None], load: Callable[[], ssl.SSLContext], complain: Callable[[str], None]
    ) -> None:
        self._paths, self._complain = [Path(each) for each in files if each], complain
        self._renewed = Renewed(self._paths, load)
        self._current()

    def wrap_socket(self, *args: Any, **options: Any) -> ssl.SSLSocket:
        return self._current().wrap_socket(*args, **options)

    def wrap_bio(self, *args: Any, **options: Any) -> ssl.SSLObject:
        return self._current().wrap_bio(*args, **options)

    def _current(self) -> ssl.SSLContext:
        context = self._renewed.current()
        if context is None:
            raise InputError(self._trouble())
        if self._renewed.error:
            self._complain(f"{self._trouble()}; the old ones stay in use")
        return context

    def _trouble(self) -> str:
        return f"cannot load the certificates in {', '.join(map(str, self._paths))}: {self._renewed.error}"


def broker_context(settings: MqttSettings) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=settings.ca_file)
    if settings.cert_file:
        context.load_cert_chain(settings.cert_file, settings.key_file)
    return context
