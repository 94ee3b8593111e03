"""A desk's key signs entries, never configurations. Only the clerk trusts it."""

from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from vicinal.core.errors import InputError
from vicinal.logbook.entries import FORMAT, Entry, Signed
from vicinal.site import paths
from vicinal.site.files import safe_name


class DeskKey:
    def __init__(self, secret: bytes | None = None) -> None:
        """With no secret, a new one."""
        self._key = Ed25519PrivateKey.from_private_bytes(secret) if secret else Ed25519PrivateKey.generate()
        self.signer = self._key.public_key().public_bytes_raw().hex()

    @classmethod
    def load(cls, bundle: Path) -> "DeskKey":
        try:
            secret = bytes.fromhex((bundle / paths.DESK_SIGNING_KEY).read_text(encoding="ascii"))
            if len(secret) == 32:
                return cls(secret)
        except (FileNotFoundError, ValueError):
            pass
        raise InputError(f"{bundle} has no desk's key; make a bundle with `vicinal bundle SITE --desk NAME`")

    def stored(self) -> bytes:
        return f"{self._key.private_bytes_raw().hex()}\n".encode()

    def sign(self, entry: Entry) -> Signed:
        data = msgspec.json.encode(entry)
        return Signed(FORMAT, self.signer, self._key.sign(data).hex(), msgspec.Raw(data))


def is_authentic(signed: Signed) -> bool:
    """Whether its `signer` made it, whoever that is."""
    try:
        key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(signed.signer))
        key.verify(bytes.fromhex(signed.signature), bytes(signed.entry))
    except (InvalidSignature, ValueError):
        return False
    return True


def signers_file(site: Path, desk: str) -> Path:
    """A line for each bundle of the desk, since requests may still wait that a lost one signed."""
    return site / paths.DESKS / f"{safe_name(desk)}.pub"


def signers_in(*files: Path) -> list[str]:
    return [line for path in files if path.exists() for line in path.read_text(encoding="ascii").split()]


def trusted_signers(site: Path) -> set[str]:
    return set(signers_in(*(site / paths.DESKS).glob("*.pub")))


def known_signers(folder: Path) -> set[str]:
    """Of a desk's bundle, its own. Of a site's folder, those of every bundle that it has made."""
    if (folder / paths.DESK_SIGNING_KEY).exists():
        return {DeskKey.load(folder).signer}
    return trusted_signers(folder).union(signers_in(*(folder / paths.DESKS).glob("*.revoked")))
