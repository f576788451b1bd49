"""The little that the store needs of a database. Only this differs between the two that it has."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

Values = Sequence[Any]


class StoreError(Exception):
    """The store cannot be used for now. The message names its place, without any password."""

    def __init__(self, place: str, problem: object, *, is_damage: bool = False) -> None:
        state = "is damaged" if is_damage else "cannot be used"
        super().__init__(f"the record store {place} {state}: {problem}")
        self.is_damage = is_damage


class Table(NamedTuple):
    name: str
    columns: dict[str, str]
    """With their types: `int8`, `text` or `bytea`."""
    key_length: int
    """The first so many columns are the primary key."""

    def names(self, count: int | None = None, start: int = 0) -> str:
        return ", ".join(list(self.columns)[start:][:count])

    def on_conflict(self, *, replaces: bool) -> str:
        rest = ", ".join(f"{c} = excluded.{c}" for c in list(self.columns)[self.key_length :])
        action = f"UPDATE SET {rest}" if replaces else "NOTHING"
        return f"ON CONFLICT ({self.names(self.key_length)}) DO {action}"


class Database(ABC):
    place: str
    default_max_bytes: int
    is_restored_by_table = False
    """Whether others can see a restore that has loaded only some tables."""

    @contextmanager
    def transaction(self, *, writes: bool) -> Iterator[None]:
        """Writers take turns, so changes are numbered in their order. A reader sees one moment."""
        with self.named_errors():
            try:
                self._begin(writes=writes)
                yield
                self._commit()
            except BaseException:
                with suppress(Exception):  # The failure may have ended the transaction.
                    self.run("ROLLBACK")
                raise

    @contextmanager
    def named_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            if named := self._named(error):
                raise named from None
            raise

    def one(self, sql: str, *values: object) -> Any:
        rows = self.run(sql, *values)
        return rows[0][0] if rows else None

    def select(self, table: Table, rest: str = "", *values: object) -> list[Any]:
        """Whole rows. `rest` follows the table's name."""
        return self.run(f"SELECT * FROM {table.name} {rest}", *values)

    def every(self, table: Table, where: str = "true", *values: object) -> list[Any]:
        """All rows that meet a condition on the primary key, in its order."""
        self.check_whole(table, where, *values)
        return self.select(
            table, f"WHERE {where} ORDER BY {table.names(table.key_length)}", *values
        )

    def check_whole(self, table: Table, where: str, *values: object, by: str = "") -> None:  # noqa: B027
        """Raises if damage hides any rows in this range of the primary key, or of that index."""

    def add(self, table: Table, rows: Sequence[Values]) -> None:
        """Like `put`, for rows whose keys the table does not have."""
        self.put(table, rows)

    def create_index(self, table: Table, by: str, definition: str) -> None:
        self.run(f"CREATE INDEX {table.name}_by_{by} ON {table.name} {definition}")

    def layout(self, tables: Sequence[Table]) -> int:
        """A checksum of their definitions, if there are any and damage can change them."""
        return 0

    def has_keys(self, tables: Sequence[Table]) -> bool:
        """Whether each has its primary key."""
        return True

    def _commit(self) -> None:
        self.run("COMMIT")

    def origin(self, table: Table) -> int:
        """It changes if a restore makes the table anew, and leaves this connection open."""
        return 0

    @abstractmethod
    def run(self, sql: str, *values: object) -> list[Any]:
        """Each `?` stands for a value."""

    @abstractmethod
    def has(self, table: Table) -> bool: ...

    @abstractmethod
    def create(self, table: Table) -> None: ...

    @abstractmethod
    def find(self, table: Table, keys: Sequence[Values], start: int = 0) -> list[Any]:
        """The rows that have any of these keys, of one length, from the column `start` on.

        The index that is named after the last of those columns must begin with them.
        """

    @abstractmethod
    def put(self, table: Table, rows: Sequence[Values], *, replaces: bool = True) -> None: ...

    @abstractmethod
    def space(self, orders: int) -> tuple[int, int]:
        """The bytes in use with so many orders, and the most that the disk can spare for all."""

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    def _begin(self, *, writes: bool) -> None: ...

    @abstractmethod
    def _named(self, error: Exception) -> StoreError | None:
        """None if the error is a bug."""


def marks(count: int) -> str:
    return f"({', '.join('?' * count) or 'NULL'})"
