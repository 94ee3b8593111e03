"""AES-CCM, from an OpenSSL that this process has already loaded.

The C extension is the quickest, and calls the copy that `ssl` uses. Without it `cryptography` is, but its own
copy would add 8 MB to a gateway's memory. So a process that has not imported it goes through `ctypes`.
"""

import ctypes
import os
import sys
from collections.abc import Callable
from ctypes import byref, c_char_p, c_int, c_void_p
from functools import cache
from importlib import import_module
from typing import Any, NamedTuple, Protocol

from vicinal import native

_SET_NONCE_BYTES, _GET_TAG, _SET_TAG = 0x9, 0x10, 0x11
_SIGNATURES = {
    "EVP_aes_128_ccm": (c_void_p,),
    "EVP_CIPHER_CTX_new": (c_void_p,),
    "EVP_CIPHER_CTX_free": (None, c_void_p),
    "EVP_CIPHER_CTX_ctrl": (c_int, c_void_p, c_int, c_int, c_char_p),
    "EVP_CipherInit_ex": (c_int, c_void_p, c_void_p, c_void_p, c_char_p, c_char_p, c_int),
    "EVP_CipherUpdate": (c_int, c_void_p, c_char_p, c_void_p, c_char_p, c_int),
    "ERR_clear_error": (None,),
}


class Cipher(Protocol):
    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes: ...

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes, /) -> bytes: ...


class Library(NamedTuple):
    cipher: Callable[[bytes, int], Cipher]
    """Takes a key of 16 bytes, and the tag's length."""
    invalid_tag: type[Exception]


@cache
def library() -> Library:
    if native.compiled and native.compiled.load_ccm(
        os.fsencode(getattr(import_module("_ssl"), "__file__", ""))
    ):
        return Library(CompiledCcm, ValueError)
    if "cryptography" not in sys.modules and libcrypto():
        return Library(SharedCcm, ValueError)
    from cryptography.exceptions import InvalidTag
    from cryptography.hazmat.primitives.ciphers.aead import AESCCM

    return Library(AESCCM, InvalidTag)


@cache
def libcrypto() -> ctypes.PyDLL | None:
    """None where Python has OpenSSL built in, with its symbols hidden."""
    try:
        found = ctypes.PyDLL(import_module("_ssl").__file__)
        for name, (result, *arguments) in _SIGNATURES.items():
            function = getattr(found, name)
            function.restype, function.argtypes = result, [each for each in arguments if each]
    except (OSError, AttributeError):
        return None
    return found


class CompiledCcm:
    """As `SharedCcm`, once `library` has chosen it. Nonces must have 13 bytes."""

    __slots__ = ("_key", "_tag_bytes")
    _compiled: Any = native.compiled

    def __init__(self, key: bytes, tag_bytes: int) -> None:
        self._key, self._tag_bytes = key, tag_bytes

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes) -> bytes:
        sealed: bytes = self._compiled.seal_ccm(self._key, self._tag_bytes, nonce, data, associated_data)
        return sealed

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes) -> bytes:
        plain: bytes = self._compiled.open_ccm(self._key, self._tag_bytes, nonce, data, associated_data)
        return plain


class SharedCcm:
    """Raises `ValueError` for a wrong tag."""

    def __init__(self, key: bytes, tag_bytes: int) -> None:
        if len(key) != 16:
            raise ValueError("the key must have 16 bytes")
        self._key, self._tag_bytes = key, tag_bytes

    def encrypt(self, nonce: bytes, data: bytes, associated_data: bytes) -> bytes:
        return self._run(nonce, data, associated_data, None)

    def decrypt(self, nonce: bytes, data: bytes, associated_data: bytes) -> bytes:
        return self._run(nonce, data[: -self._tag_bytes], associated_data, data[-self._tag_bytes :])

    def _run(self, nonce: bytes, data: bytes, associated_data: bytes, tag: bytes | None) -> bytes:
        """The steps are those of OpenSSL's manual, in EVP_EncryptInit, under "CCM Mode"."""
        if not ((lib := libcrypto()) and data and associated_data):
            raise ValueError("there is nothing to encrypt or decrypt")
        out, new_tag = ctypes.create_string_buffer(len(data)), ctypes.create_string_buffer(self._tag_bytes)
        context, count, sealing = lib.EVP_CIPHER_CTX_new(), byref(c_int()), tag is None
        control, update = lib.EVP_CIPHER_CTX_ctrl, lib.EVP_CipherUpdate
        done = (
            context
            and lib.EVP_CipherInit_ex(context, lib.EVP_aes_128_ccm(), None, None, None, sealing) == 1
            and control(context, _SET_NONCE_BYTES, len(nonce), None) == 1
            and control(context, _SET_TAG, self._tag_bytes, tag) == 1
            and lib.EVP_CipherInit_ex(context, None, None, self._key, nonce, sealing) == 1
            and update(context, None, count, None, len(data)) == 1
            and update(context, None, count, associated_data, len(associated_data)) == 1
            and update(context, out, count, data, len(data)) == 1
            and (not sealing or control(context, _GET_TAG, self._tag_bytes, new_tag) == 1)
        )
        lib.EVP_CIPHER_CTX_free(context)
        if not done:
            lib.ERR_clear_error()  # TLS would take it for its own.
            raise ValueError("the tag is wrong, or OpenSSL lacks AES-CCM")
        return out.raw + new_tag.raw if sealing else out.raw
