"""A store in a PostgreSQL database, to which several recorders may write."""

import os
import zlib
from collections.abc import Sequence
from typing import Any

import psycopg
from msgspec import DecodeError
from psycopg.conninfo import conninfo_to_dict

from entlink.records.database import Database, StoreError, Table, Values
from entlink.records.urls import MALFORMED, read_url, without_password

_WRITERS_LOCK = int.from_bytes(b"entlink")
_BYTES_AN_ORDER = 600
"""With its indexes. A table's own size says little, as it stays the same after pruning."""
_PATIENCE: dict[str, Any] = {
    "connect_timeout": 5,
    "tcp_user_timeout": 30_000,
    "keepalives_idle": 10,
}
_SETTINGS = (
    "idle_in_transaction_session_timeout = '30s'",  # A paused recorder must not stop the others.
    "lock_timeout = '60s'",
    "jit = off",
)
_DECLINES_TLS = "does not support SSL", "pg_hba.conf"


class Postgres(Database):
    default_max_bytes = 100 * 10**9
    is_restored_by_table = True

    def __init__(self, url: str) -> None:
        self.place = without_password(url)
        try:
            if not read_url(url):
                raise StoreError(self.place, MALFORMED)
            given: dict[str, Any] = conninfo_to_dict(url)
        except psycopg.Error:  # Its message may quote the password.
            raise StoreError(self.place, "the URL is malformed") from None
        with self.named_errors():
            self._db = _connect(_PATIENCE | _certificate() | given | {"client_encoding": "UTF8"})
            for setting in _SETTINGS:
                self.run(f"SET {setting}")
            if self.one("SHOW synchronous_commit") == "off":  # Nodes delete what is confirmed.
                self.run("SET synchronous_commit = on")

    def run(self, sql: str, *values: object) -> list[Any]:
        cursor = self._db.execute(sql.replace("?", "%b"), values, binary=True, prepare=False)
        return cursor.fetchall() if cursor.description else []

    def has(self, table: Table) -> bool:
        tables = "SELECT 1 FROM pg_tables WHERE schemaname = current_schema() AND tablename = ?"
        return bool(self.run(tables, table.name))

    def has_keys(self, tables: Sequence[Table]) -> bool:
        named = ", ".join(f"'{table.name}'::regclass" for table in tables)
        sql = f"SELECT count(*) FROM pg_index WHERE indisprimary AND indrelid IN ({named})"
        return bool(self.one(sql) == len(tables))

    def origin(self, table: Table) -> int:
        return int(self.one(f"SELECT pg_relation_filenode('{table.name}')::int8"))

    def create(self, table: Table) -> None:
        columns = ", ".join(f"{c} {t}" for c, t in table.columns.items())
        columns = columns.replace(" text", ' text COLLATE "C"')
        key = f"PRIMARY KEY ({table.names(table.key_length)})"
        self.run(f"CREATE TABLE {table.name} ({columns}, {key})")

    def find(self, table: Table, keys: Sequence[Values], start: int = 0) -> list[Any]:
        if not keys:
            return []
        length = len(keys[0])
        arrays = ", ".join(f"?::{kind}[]" for kind in list(table.columns.values())[start:][:length])
        columns = ", ".join(f"k{n}" for n in range(length))
        same = f"({table.names(length, start)}) = ({columns})"
        each = f"SELECT * FROM {table.name} WHERE {same} OFFSET 0"  # so that it uses the index
        sql = f"SELECT t.* FROM unnest({arrays}) k({columns}), LATERAL ({each}) t"
        return self.run(sql, *map(list, zip(*keys, strict=True)))

    def add(self, table: Table, rows: Sequence[Values]) -> None:
        if rows:
            with self._db.cursor().copy(f"COPY {table.name} FROM STDIN (FORMAT BINARY)") as copy:
                copy.set_types(list(table.columns.values()))
                for row in rows:
                    copy.write_row(row)

    def put(self, table: Table, rows: Sequence[Values], *, replaces: bool = True) -> None:
        if not rows:
            return
        new = f"new_{table.name}"
        self.run(f"CREATE TEMP TABLE IF NOT EXISTS {new} (LIKE {table.name})")
        self.add(table._replace(name=new), rows)
        conflict = table.on_conflict(replaces=replaces)
        self.run(f"INSERT INTO {table.name} SELECT * FROM {new} {conflict}")
        self.run(f"TRUNCATE {new}")

    def space(self, orders: int) -> tuple[int, int]:
        return orders * _BYTES_AN_ORDER, 1 << 62

    def close(self) -> None:
        self._db.close()

    def _begin(self, *, writes: bool) -> None:
        self.run(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if writes else 'REPEATABLE READ'}")
        if writes:
            self.run("SELECT 1 FROM pg_advisory_xact_lock(?)", _WRITERS_LOCK)

    def _named(self, error: Exception) -> StoreError | None:
        if isinstance(error, psycopg.Error | DecodeError | zlib.error):
            return StoreError(self.place, " ".join(str(error).split()))
        return None


def _certificate() -> dict[str, Any]:
    """libpq looks for one in the home folder, and gives TLS up if a service may not go there."""
    try:
        os.stat(os.path.expanduser("~/.postgresql/postgresql.crt"))
    except OSError as error:
        if isinstance(error, PermissionError) and "PGSSLCERT" not in os.environ:
            return {"sslcert": f"{os.devnull}/none"}
    return {}


def _connect(settings: dict[str, Any]) -> psycopg.Connection[Any]:
    """By default libpq goes on without TLS after any failure, and not only if the server must."""
    if not _has_tls_mode(settings):
        try:
            return psycopg.connect(autocommit=True, sslmode="require", **settings)
        except psycopg.OperationalError as error:
            if not any(words in str(error) for words in _DECLINES_TLS):
                raise
    return psycopg.connect(autocommit=True, **settings)


def _has_tls_mode(settings: dict[str, Any]) -> bool:
    """A service's file may name one, and the system's trust store stands for `verify-full`."""

    def given(name: str) -> Any:
        return settings.get(name, os.environ.get(f"PG{name.upper()}"))

    return bool(given("sslmode") or given("service")) or given("sslrootcert") == "system"
