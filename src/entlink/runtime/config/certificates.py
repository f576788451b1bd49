"""Each node's self-signed TLS certificate.

A credential file pins its node's certificate, so there is no authority whose key must be guarded,
and one node's key is of no use for posing as another.
"""

import datetime
import hmac
import ipaddress
from collections.abc import Iterable

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from entlink.runtime.errors import NetworkError

# Wall clocks may be wrong, so a certificate ends by rotation and not by date (RFC 5280, 4.1.2.5).
VALID_FROM = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
VALID_UNTIL = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)


def self_signed(
    node: str, host: str, former: str | None = None, standbys: Iterable[str] = ()
) -> tuple[str, str]:
    """A new certificate and its key, as PEM. It also names the hosts of a `former` one."""
    named = map(_general_name, (host, *standbys))
    hosts = dict.fromkeys([*named, *(_hosts(former) if former else ())])
    key = ec.generate_private_key(ec.SECP256R1())
    serial = x509.random_serial_number()
    # During a rotation clients trust two certificates, which OpenSSL tells apart by subject.
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.COMMON_NAME, node),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, f"{serial:x}"),
        ]
    )
    certificate = (
        x509.CertificateBuilder(subject, subject, key.public_key(), serial, VALID_FROM, VALID_UNTIL)
        .add_extension(x509.SubjectAlternativeName(hosts), critical=False)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .sign(key, hashes.SHA256())
    )
    return _as_pem(certificate, key)


def derived(secret: bytes) -> tuple[str, str]:
    """A certificate and its key that only the holders of a shared secret can make."""
    key, subject = _derived_key(secret), x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "-")])
    draft = x509.CertificateBuilder(subject, subject, key.public_key(), 1, VALID_FROM, VALID_UNTIL)
    return _as_pem(draft.sign(key, None), key)


def is_derived_from(der: bytes, secret: bytes) -> bool:
    try:
        return x509.load_der_x509_certificate(der).public_key() == _derived_key(secret).public_key()
    except (ValueError, UnsupportedAlgorithm):
        return False


def _derived_key(secret: bytes) -> ed25519.Ed25519PrivateKey:
    return ed25519.Ed25519PrivateKey.from_private_bytes(hmac.digest(secret, b"tls", "sha256"))


def _as_pem(
    certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey
) -> tuple[str, str]:
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return certificate.public_bytes(pem).decode(), key_pem.decode()


def names_host(certificate: str, host: str) -> bool:
    return _general_name(host) in _hosts(certificate)


def names_only(certificate: str, hosts: Iterable[str]) -> bool:
    return {*_hosts(certificate)} <= {*map(_general_name, hosts)}


def _hosts(certificate: str) -> list[x509.GeneralName]:
    try:
        extensions = x509.load_pem_x509_certificate(certificate.encode()).extensions
        return list(extensions.get_extension_for_class(x509.SubjectAlternativeName).value)
    except (ValueError, x509.ExtensionNotFound) as error:
        raise NetworkError(f"a node's certificate cannot be read: {error}") from error


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
