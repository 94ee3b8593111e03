"""The secrets of gateways' datagrams. A node stores none, but derives each from its key and a token."""

import math
import time
from pathlib import Path

from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.auth.node_key import NodeKey
from vicinal.site.auth.tokens import Access
from vicinal.site.files import version_of
from vicinal.site.gateway_file import Secret

FOLLOW_S = 1.0


class NodeKeyring:
    def __init__(self, key_path: Path, access: Access) -> None:
        self._key_path, self._access = key_path, access
        self.gateway_with = access.gateway_with
        self._keys: list[NodeKey] = []
        """The node's private key, and then the one that it had before a rotation."""
        self._version: object = None
        self._followed_s = -math.inf
        self._proofs: dict[bytes, str] = {}
        """By Sender ID. Empty where two tokens have the same."""
        self._revision = -1
        self._follow_key()

    def secret_for(self, gateway: str, token: str) -> bytes:
        """Empty if the token cannot be used with datagrams.

        A gateway keeps a secret until the certificate that came with it is revoked. So none is given from a
        key that TLS may have moved on from.
        """
        proof = token_proof(token)
        if self.gateway_with(proof) == gateway and self._proof_of(sender_id(proof)) and self._follow_key():
            return self._keys[0].secret(proof).value
        return b""

    def secrets(self, kid: bytes) -> tuple[str, list[Secret]]:
        if not ((proof := self._proof_of(kid)) and self.gateway_with(proof)):
            return "", []
        return proof, [key.secret(proof) for key in self._keys]

    def serials(self) -> list[str]:
        """A revoked key may have been stolen with every token's proof, so its secrets end with it."""
        if time.monotonic() - self._followed_s > FOLLOW_S:
            self._follow_key()
        return [key.serial for key in self._keys if self._access.node_with(key.serial)]

    def revision(self) -> int:
        return self._access.revision

    def holder(self, proof: str) -> tuple[str | None, bool]:
        return self.gateway_with(proof), not self._access.has_an_end(proof)

    def _proof_of(self, kid: bytes) -> str:
        if self._revision != self._access.revision:
            self._revision, self._proofs = self._access.revision, {}
            for proof in self._access.all_gateway_proofs():
                each = sender_id(proof)
                self._proofs[each] = "" if each in self._proofs else proof
        return self._proofs.get(kid, "")

    def _follow_key(self) -> bool:
        """Returns whether it has the key that the file now holds."""
        self._followed_s = time.monotonic()
        try:
            if (version := version_of(self._key_path)) != self._version:
                key = NodeKey(self._key_path)
                older = [each for each in self._keys if each.serial != key.serial]
                self._keys, self._version = [key, *older[:1]], version
        except (OSError, ValueError, TypeError):  # TLS logs it.
            return False
        return True
