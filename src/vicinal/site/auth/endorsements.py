"""Nodes' signatures on a configuration that they make themselves, without the authority's key."""

from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from vicinal.site import paths
from vicinal.site.auth.ca import is_signed

_ALGORITHM = ec.ECDSA(hashes.SHA256())


def endorse(site_path: Path, node: str, message: bytes) -> bytes:
    """The node's signature, with the certificate that names it."""
    pem = paths.node_key(site_path, node).read_bytes()
    key, certificate = serialization.load_pem_private_key(pem, None), x509.load_pem_x509_certificate(pem)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    signed = certificate.public_bytes(serialization.Encoding.DER), key.sign(message, _ALGORITHM)
    return msgspec.msgpack.encode(signed)


def endorser(site_path: Path, message: bytes, endorsement: bytes) -> str | None:
    """The node that made it, if any did. A revoked certificate counts, as the chain must stay readable."""
    try:
        encoded, signature = msgspec.msgpack.decode(endorsement, type=tuple[bytes, bytes])
        certificate = x509.load_der_x509_certificate(encoded)
        key = certificate.public_key()
        issued = is_signed(site_path, certificate.tbs_certificate_bytes, certificate.signature)
        if not (issued and isinstance(key, ec.EllipticCurvePublicKey)):
            return None
        key.verify(signature, message, _ALGORITHM)
    except (msgspec.DecodeError, ValueError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
        return None
    return str(certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value)
