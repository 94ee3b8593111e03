"""A node's private key, as the source of the secrets of gateways' datagrams."""

from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization

from vicinal.site.auth.oscore import master_secret
from vicinal.site.gateway_file import Secret


class NodeKey:
    def __init__(self, path: Path) -> None:
        """Raises `OSError`, `ValueError` or `TypeError`."""
        pem = path.read_bytes()
        self.serial = f"{x509.load_pem_x509_certificate(pem).serial_number:x}"
        self._key = serialization.load_pem_private_key(pem, None).private_bytes(
            serialization.Encoding.DER, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )

    def secret(self, proof: str) -> Secret:
        return Secret(master_secret(self._key, proof), self.serial)
