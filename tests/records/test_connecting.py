"""A database is reached whatever its encoding, with TLS if it has that, and no password shows."""

import os
import socketserver
import threading

import psycopg
import pytest

from entlink.records.database import StoreError
from entlink.records.urls import read_url, without_password
from tests.support.recording import order

ASKS_FOR_TLS = bytes.fromhex("0000000804d2162f")


@pytest.mark.parametrize(
    ("url", "shown"),
    [
        ("postgresql://me:s3cret@db:5432/bills?sslmode=require", "postgresql://db:5432/bills"),
        ("postgres://db/bills?user=me@corp&password=s3cret", "postgres://db/bills"),
        ("postgresql://db/bills?password=x@s3cret", "postgresql://db/bills"),
        ("postgresql://db/bills?pass%77ord=s3cret", None),
        ("postgresql://db/bills?sslpassword=s3cret&host=/run", "postgresql://db/bills?host=/run"),
        ("postgresql://me:x?s3cret@[::1]:5,db2/bills", "postgresql://[::1]:5,db2/bills"),
        ("postgresql://me:s3cret#x@db", "postgresql://db"),
        ("postgresql://db?password=x@s3cret", None),
        ("postgresql://db:5432?user=me@corp&password=s3cret", None),
        ("postgresql://db/bills&password=s3cret", None),
        ("postgresql://db/bills?password=x&s3cret", None),
        ("postgresql://me:x@s3cret@db/bills", None),
        ("postgresql://me:x@s3cret/x@db/bills", None),
        ("postgresql://me:x@s3cret?x=y@db/bills", None),
        ("postgresql://me:1/s3cret@db/bills", None),
        ("postgresql://me:s3cret/bills", None),
        ("mysql://me:s3cret@db/bills", None),
    ],
)
def test_only_parts_that_can_hold_no_password_are_shown(url, shown):
    assert getattr(read_url(url), "shown", None) == shown
    assert "s3cret" not in without_password(url)


@pytest.mark.parametrize("encoding", ["SQL_ASCII", "LATIN1"])
def test_a_database_may_have_any_encoding(open_host, postgres, encoding):
    with psycopg.connect(postgres.url("postgres"), autocommit=True) as db:
        db.execute(f"CREATE DATABASE {encoding} ENCODING '{encoding}' TEMPLATE template0")
    (host := open_host(postgres.url(encoding.lower()))).send(order(1))
    assert [row.order for row in host.rows()] == ["a/alice/order-1"]


@pytest.mark.parametrize("offers_tls", [False, True])
def test_it_goes_on_without_tls_only_if_the_server_has_none(open_host, offers_tls):
    """This server's TLS fails, and it hangs up on a greeting."""
    greetings = []

    class Server(socketserver.BaseRequestHandler):
        def handle(self):
            while len(data := self.request.recv(4096)) == 8:
                if offers_tls and data == ASKS_FOR_TLS:
                    return self.request.sendall(b"S")
                self.request.sendall(b"N")
            return greetings.extend(filter(None, [data]))

    with socketserver.TCPServer(("127.0.0.1", 0), Server) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            with pytest.raises(StoreError):
                open_host(f"postgresql://me@127.0.0.1:{server.server_address[1]}/bills")
        finally:
            server.shutdown()
    assert len(greetings) == (not offers_tls)


def test_a_home_that_is_closed_is_not_searched_for_a_certificate(open_host, monkeypatch):
    """libpq gives TLS up at any error there but "no such file"."""
    given, stat = {}, os.stat

    def closed_home(path, **options):
        if ".postgresql" in str(path):
            raise PermissionError
        return stat(path, **options)

    def connect(**settings):
        given.update(settings)
        raise psycopg.OperationalError

    monkeypatch.setattr(os, "stat", closed_home)
    monkeypatch.setattr(psycopg, "connect", connect)
    with pytest.raises(StoreError):
        open_host("postgresql://me@127.0.0.1/bills?sslmode=verify-full")
    with pytest.raises(NotADirectoryError):
        stat(given["sslcert"])


@pytest.mark.parametrize("is_in_url", [False, True])
def test_the_systems_trust_store_is_given_no_weaker_mode(open_host, monkeypatch, is_in_url):
    given = {}

    def connect(**settings):
        given.update(settings)
        raise psycopg.OperationalError

    monkeypatch.setattr(psycopg, "connect", connect)
    monkeypatch.setenv("PGSSLROOTCERT", "ca.pem" if is_in_url else "system")
    with pytest.raises(StoreError):
        open_host("postgresql://me@127.0.0.1/bills" + "?sslrootcert=system" * is_in_url)
    assert given and "sslmode" not in given
