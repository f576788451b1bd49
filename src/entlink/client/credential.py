"""Who an application is, and where its node listens."""

import os
from pathlib import Path
from typing import Annotated, Literal, Self

import msgspec
from msgspec import Meta, Struct

from entlink.client.errors import CredentialError
from entlink.wire.client_messages import Name

ENVIRONMENT_VARIABLE = "ENTLINK_CREDENTIAL"


class Credential(Struct, frozen=True):
    app: Name
    node: Name
    host: str
    port: Annotated[int, Meta(ge=1, le=65535)]
    token: Annotated[str, Meta(max_length=256)]
    ca: str | None = None
    """A certificate in PEM. With one, the client speaks TLS and trusts nothing else."""
    version: Literal[1] = 1
    standby: str | None = None
    """The node may be on this host instead, at the same port."""
    further_standbys: tuple[str, ...] = ()
    """With a `standby`, it may also be on one of these."""

    @property
    def hosts(self) -> list[str]:
        return [self.host, self.standby, *self.further_standbys] if self.standby else [self.host]

    def __repr__(self) -> str:
        return f"<Credential of {self.node}/{self.app} at {self.host}:{self.port}>"

    @classmethod
    def load(cls, path: str | os.PathLike[str] | None = None) -> Self:
        """Read a credential file: `path`, or else the one that $ENTLINK_CREDENTIAL names."""
        path = path or os.environ.get(ENVIRONMENT_VARIABLE)
        if not path:
            raise CredentialError(f"no credential: name its file, or set {ENVIRONMENT_VARIABLE}")
        try:
            return msgspec.json.decode(Path(path).read_bytes(), type=cls)
        except OSError as error:
            raise CredentialError(f"cannot read credential {path}: {error.strerror}") from error
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CredentialError(f"{path} is not a credential file: {error}") from error

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write a file that only its owner can read."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            os.fchmod(file.fileno(), 0o600)
            file.write(msgspec.json.encode(self) + b"\n")


CredentialSource = Credential | str | os.PathLike[str] | None
"""A credential, or its file; None stands for the file that $ENTLINK_CREDENTIAL names."""


def pinned(source: CredentialSource) -> CredentialSource:
    """The same file, whatever the working directory and the environment later become."""
    if isinstance(source, Credential):
        return source
    path = source or os.environ.get(ENVIRONMENT_VARIABLE)
    return Path(path).absolute() if path else None
