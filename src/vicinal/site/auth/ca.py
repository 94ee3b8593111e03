"""The site's own certificate authority."""

import hmac
import ssl
import tempfile
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.auth.tls import OPERATOR, PEER_PROTOCOLS, trusting
from vicinal.site.files import SECRET, write_atomic
from vicinal.site.settings import Node, ip_address

# No clock is wrong enough to fall outside these. Credentials end by revocation, never by a forgotten date.
# Firefox and rustls reject any date before 1970.
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
VALID_UNTIL = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)

_sound_keys: dict[Path, ec.EllipticCurvePublicKey] = {}


@dataclass(frozen=True)
class Authority:
    """The key and certificate that sign nodes' certificates, configurations and credentials."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls, site_path: Path, site_id: str) -> "Authority":
        key = ec.generate_private_key(ec.SECP256R1())
        authority = cls(key, _self_signed(_name(f"Vicinal site {site_id}"), key))
        write_atomic(site_path / paths.AUTHORITY_KEY, _key_pem(key), SECRET)
        write_atomic(site_path / paths.AUTHORITY, authority.pem.encode())
        return authority

    @classmethod
    def load(cls, site_path: Path) -> "Authority":
        path = site_path / paths.AUTHORITY_KEY
        try:
            key = serialization.load_pem_private_key(path.read_bytes(), None)
            certificate = x509.load_pem_x509_certificate((site_path / paths.AUTHORITY).read_bytes())
        except ValueError:
            raise InputError(f"{path} or its certificate is damaged; restore them from a backup") from None
        if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
            raise InputError(f"{path} is not the key of this site's CA")
        return cls(key, certificate)

    def redate(self, site_path: Path) -> bool:
        """Replaces a certificate from before 1970. The name and key stay, so old copies of it still work."""
        if self.certificate.not_valid_before_utc >= VALID_FROM:
            return False
        renewed = Authority(self.key, _self_signed(self.certificate.subject, self.key))
        write_atomic(site_path / paths.AUTHORITY, renewed.pem.encode())
        return True

    @property
    def pem(self) -> str:
        return self.certificate.public_bytes(serialization.Encoding.PEM).decode()

    def issue(self, node: Node) -> tuple[bytes, str]:
        """A new key with its certificate, as PEM, and the serial number in hexadecimal."""
        return self._issue(node.name, [x509.DNSName(node.name), _host_name(node.host)])

    def sign(self, message: bytes) -> bytes:
        return self.key.sign(message, ec.ECDSA(hashes.SHA256()))

    def shared_secret(self, purpose: str) -> str:
        """One that every copy of the operator's folder gives alike."""
        return hmac.new(_key_pem(self.key), purpose.encode(), "sha256").hexdigest()

    def operator_context(self) -> ssl.SSLContext:
        """A TLS context with a fresh certificate, which shows a node that the caller has this key."""
        context = trusting(self.pem)
        context.set_alpn_protocols(PEER_PROTOCOLS)
        with tempfile.NamedTemporaryFile() as file:
            file.write(self._issue(OPERATOR, [x509.DNSName("operator.invalid")])[0])
            file.flush()
            context.load_cert_chain(file.name)
        return context

    def _issue(self, name: str, names: list[x509.GeneralName]) -> tuple[bytes, str]:
        key = ec.generate_private_key(ec.SECP256R1())
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _draft(_name(name), key, self.certificate.subject, self.key)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_usage(signs_certificates=False), critical=True)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        pem = _key_pem(key) + certificate.public_bytes(serialization.Encoding.PEM)
        return pem, f"{certificate.serial_number:x}"


def is_signed(site_path: Path, message: bytes, signature: bytes) -> bool:
    """Whether this site's authority made the signature. It needs only the certificate."""
    return _verifies(_public_key(site_path / paths.AUTHORITY), message, signature)


def fingerprint(site_path: Path) -> str:
    """Names the site by its authority's key, which stays when the certificate is renewed."""
    return f"{_public_key(site_path / paths.AUTHORITY).public_numbers().x:x}"


def is_signed_by(authority_pem: str, message: bytes, signature: bytes) -> bool:
    key = x509.load_pem_x509_certificate(authority_pem.encode()).public_key()
    return _verifies(cast(ec.EllipticCurvePublicKey, key), message, signature)


def _verifies(key: ec.EllipticCurvePublicKey, message: bytes, signature: bytes) -> bool:
    try:
        key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature:
        return False
    return True


def _public_key(path: Path) -> ec.EllipticCurvePublicKey:
    """The authority's key. If its certificate is damaged, a process that has read it keeps the old key."""
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        certificate.verify_directly_issued_by(certificate)
        _sound_keys[path] = cast(ec.EllipticCurvePublicKey, certificate.public_key())
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
        if path not in _sound_keys:
            raise InputError(f"{path} is damaged; copy it again with `vicinal bundle`") from None
    return _sound_keys[path]


def names_host(node_key: Path, host: str) -> bool:
    """Whether the certificate in a node's file is good for this host."""
    certificate = x509.load_pem_x509_certificate(node_key.read_bytes())
    return (
        _host_name(host) in certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    )


def is_too_old(node_key: Path) -> bool:
    """Whether the certificate in a node's file is dated before 1970."""
    return x509.load_pem_x509_certificate(node_key.read_bytes()).not_valid_before_utc < VALID_FROM


def _self_signed(name: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    return (
        _draft(name, key, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_usage(signs_certificates=True), critical=True)
        .sign(key, hashes.SHA256())
    )


def _host_name(host: str) -> x509.GeneralName:
    address = ip_address(host)
    return x509.IPAddress(address) if address else x509.DNSName(host)


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _draft(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer: x509.Name, signer: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .not_valid_after(VALID_UNTIL)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
        )
    )


def _usage(signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not signs_certificates,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
