"""A store that cannot be used says so by its name, and confirms nothing."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from random import Random

import pytest

from entlink.records.database import StoreError
from entlink.records.rows import FINISHED, row_of
from entlink.records.tables import ORDERS
from entlink.records.urls import MALFORMED, read_url
from entlink.wire import queries
from entlink.wire.recording import HoldTotal, Totals
from tests.support.postgres import LocalPostgres, need_postgres
from tests.support.recording import HOUR, MEASURED, START_MS, Host, order, span


def test_a_file_that_is_no_store_is_named_and_left_alone(open_host, tmp_path):
    (path := tmp_path / "records.db").write_text(text := "no database\n" * 1000)
    with pytest.raises(StoreError, match=f"{path} is damaged") as raised:
        open_host(path)
    assert raised.value.is_damage
    assert path.read_text() == text
    with pytest.raises(StoreError, match=r"absent/records.db cannot be used: .*No such file"):
        open_host(tmp_path / "absent" / "records.db")


def test_a_later_format_is_refused(host):
    with host.store.writing(0) as writer:
        writer.counts["version"] = 99
    host.close()
    with pytest.raises(StoreError, match="it has format 99"):
        host.open()


def test_any_wiped_page_is_found_and_none_gives_a_wrong_bill(open_host, tmp_path):
    whole = open_host(tmp_path / "whole.db")
    whole.send(*(order(n * 30) for n in range(200)))
    whole.keep_house()
    usage = whole.ask(queries.GetUsage())
    whole.close()
    for page in range(Path(whole.place).stat().st_size // 4096):
        with open(shutil.copy(whole.place, tmp_path / f"{page}.db"), "r+b") as file:
            file.seek(page * 4096)
            file.write(Random(page).randbytes(4096) if page % 2 else bytes(4096))
        with pytest.raises(StoreError, match=f"{page}.db is damaged"):
            host = open_host(file.name)
            answer = host.ask(queries.GetUsage())
            assert answer == usage or answer.is_damage
            host.store.check()


@pytest.mark.parametrize("seed", range(3))
def test_a_flipped_bit_is_found_or_harmless_and_never_reaches_the_twin(open_host, tmp_path, seed):
    whole, rng = open_host(tmp_path / "whole.db"), Random(seed)
    holds = Totals(1, [HoldTotal("a:b", HOUR, "a/alice", 0, "bob", 0, 8, 10**6)], [])
    whole.now_s += 3600
    whole.send(
        *(order(n * 300, "failed" if n % 4 else "fulfilled") for n in range(20)), notes=[holds]
    )
    whole.vouch()
    whole.keep_house()
    questions = (
        queries.GetUsage(),
        queries.GetLevels(),
        queries.ListOrders(),
        queries.FollowOrders(),
    )
    answers, rows = list(map(whole.ask, questions)), whole.rows()
    whole.close()
    data = Path(whole.place).read_bytes()
    for at in rng.sample([at for at, byte in enumerate(data) if byte], 150):
        path, twin = tmp_path / f"{at}.db", open_host()
        path.write_bytes(data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :])
        try:
            host = open_host(path, now_s=whole.now_s)
            if isinstance(changes := host.ask(queries.GetChanges()), queries.Changes):
                twin.recorder.take_from_twin(changes, whole.now_s)
                assert all(row in rows for row in twin.rows())
            host.store.check()
        except StoreError as error:
            assert error.is_damage and str(path) in str(error)
        else:
            assert list(map(host.ask, questions)) == answers


@pytest.mark.parametrize("seed", range(3))
def test_a_flipped_bit_in_a_row_that_has_no_sum_yet_gives_no_wrong_bill(open_host, tmp_path, seed):
    whole, rng = open_host(tmp_path / "whole.db"), Random(seed)
    whole.send(*(order(n * 200, "failed" if n % 4 else "fulfilled") for n in range(40)))
    whole.close()
    usage, data = open_host(whole.place).ask(queries.GetUsage()), Path(whole.place).read_bytes()
    names = [found.start() for found in re.finditer(b"a:ba/alice/order-", data)]
    for at in rng.sample([name + offset for name in names for offset in range(-30, 70)], 100):
        path = tmp_path / f"{at}.db"
        path.write_bytes(data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :])
        answer = open_host(path).ask(queries.GetUsage())
        assert answer == usage or getattr(answer, "is_damage", False)


@pytest.mark.parametrize("seed", range(3))
def test_a_flipped_bit_in_a_pages_header_hides_no_row(open_host, tmp_path, seed):
    whole, rng = open_host(tmp_path / "whole.db", now_s=START_MS // 1000 + 9000), Random(seed)
    for hour in range(3):
        holds = Totals(1, [HoldTotal("a:b", HOUR + hour, "a/alice", 0, "bob", 0, 8, 10**6)], [])
        whole.send(*(order(hour * 3600 + n, "failed") for n in range(20)), notes=[holds])
    whole.vouch()
    whole.keep_house()
    whole.close()
    data, found = Path(whole.place).read_bytes(), queries.FindOrder("a/alice/order-7")
    kinds = queries.GetUsage, queries.ListOrders, queries.FollowOrders, queries.GetChanges

    def answers(path):
        try:
            with closing(Host(path, now_s=whole.now_s)) as host:
                yield from map(host.ask, (found, *(kind() for kind in kinds)))
                host.send(*(order(7200 + n, "unconfirmed") for n in range(20)))
                yield host.ask(queries.GetUsage())
        except StoreError:
            return

    right = list(answers(whole.place))
    for at in rng.sample([at for at in range(4096, len(data)) if at % 4096 < 16], 150):
        path = tmp_path / f"{at}.db"
        path.write_bytes(data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :])
        for answer, expected in zip(list(answers(path)), right, strict=False):
            assert answer == expected or isinstance(answer, queries.Failure)


@pytest.mark.parametrize(
    "url",
    [
        "postgresql://me:s3cret@/records?host={}",
        "postgresql:///records?host={}&password=s3cret",
        "postgresql://me:s3cret%zz@/records?host={}",
        "postgresql://me:x@s3cret@/records?host={}",
        "postgresql://me:s3cret/x@/records?host={}",
        "postgresql://me:x?s3cret@/records?host={}",
        "postgresql://me:s3cret@/records?host={}&colour=red",
        "mysql://me:s3cret@/records?host={}",
    ],
)
def test_a_bad_url_is_named_without_its_password(open_host, tmp_path, url):
    with pytest.raises(StoreError) as raised:
        open_host(url.format(tmp_path))
    is_named = f"/records?host={tmp_path}" in str(raised.value)
    assert is_named if read_url(url.format(tmp_path)) else MALFORMED in str(raised.value)
    assert "s3cret" not in str(raised.value)


def test_a_database_that_crashes_keeps_what_was_confirmed(open_host):
    need_postgres()
    with LocalPostgres("synchronous_commit=off", "fsync=off") as server:
        host = open_host(server.new_database())
        host.send(order(1))
        server.crash()
        with pytest.raises(StoreError, match=r"records0.* cannot be used"):
            host.send(order(2))
        assert "cannot be used" in host.ask(queries.GetUsage()).message
        server.start()
        host.open()
        assert [row.order for row in host.rows()] == ["a/alice/order-1"]


def test_several_recorders_write_at_once_and_a_follower_misses_nothing(open_host, new_place):
    place = new_place()
    follower, followed, cursor = open_host(place), {}, ""

    def record(seed):
        host, rng = open_host(place), Random(seed)
        for first in range(0, 200, 10):
            numbers = rng.sample(range(first, first + 10), 10)
            host.send(*(order(n, "unconfirmed", terms=MEASURED, pairs=seed) for n in numbers))
            host.keep_house()

    with ThreadPoolExecutor() as pool:
        writers, is_done = [pool.submit(record, seed) for seed in (1, 2, 3)], False
        while not is_done:
            is_done = all(each.done() and not each.result() for each in writers)
            page = follower.ask(queries.FollowOrders(after=cursor))
            followed, cursor = followed | {row.order: row.pairs for row in page.rows}, page.feed
    assert list(followed.values()) == [3] * 200
    assert [(row.unconfirmed, row.pairs) for row in follower.usage()] == [(200, 600)]


def test_what_a_failed_commit_had_is_not_taken_for_a_repeat(host):
    def send():
        holds = Totals(1, [HoldTotal("a:b", HOUR, "a/alice", 0, "bob", 0, 8, 10**6)], [])
        return host.send(order(1), notes=[holds], spans=[span(START_MS, host.now_s * 1000)])

    host.store.db.run("ALTER TABLE cursors RENAME TO elsewhere")
    with pytest.raises(StoreError):
        send()
    host.store.db.run("ALTER TABLE elsewhere RENAME TO cursors")
    assert host.recorder.commit(host.now_s) == host.usage() == []
    assert send()
    assert [(r.fulfilled, r.qubit_s_held, r.state) for r in host.usage()] == [(1, 1, "complete")]


def test_recorders_that_take_turns_keep_each_others_notes(open_host, new_place):
    hosts = [open_host(place := new_place()), open_host(place)]
    for n in range(4):
        holds = Totals(1, [HoldTotal("a:b", HOUR, f"a/app{n}", 0, "bob", 0, 8, 10**6)], [])
        second = span(START_MS + 1000 * n, START_MS + 1000 * (n + 1))
        hosts[n % 2].send(notes=[holds], spans=[second])
    assert [(row.qubit_s_held, row.state) for row in hosts[0].usage()] == [(1, "complete")] * 4


def test_a_draft_that_another_recorder_overtakes_loses_nothing(open_host, new_place):
    slow, quick = open_host(place := new_place()), open_host(place)
    first = order(4, "unconfirmed", both_ends_restarted=True)
    mine = order(1), order(2), order(3, "unconfirmed"), first, order(5, decided_after_us=40_000)
    draft = slow.store.draft([row_of("a:b", record, FINISHED) for record in mine])
    again = order(6, name=first.ticket.name, submitted=first.submitted)
    quick.send(order(1), order(2, "unconfirmed"), order(3), order(5, decided_after_us=0), again)
    with slow.store.writing(slow.now_s) as writer:
        writer.add_rows(draft)
    assert [row.wait_ms for row in quick.rows()] == [30, 30, 30, None, 40, 30]
    assert [(row.fulfilled, row.unconfirmed) for row in quick.usage()] == [(5, 0)]


@pytest.mark.parametrize("seed", range(3))
def test_an_overtaken_draft_stores_what_a_fresh_one_would(open_host, new_place, seed):
    rng, stored = Random(seed), []
    kinds = {}, {}, {"decided_after_us": 0}, {"both_ends_restarted": True}

    def copies():
        states, numbers = ("fulfilled", "fulfilled", "unconfirmed"), rng.choices(range(60), k=60)
        return [order(n, rng.choice(states), **rng.choice(kinds)) for n in numbers]

    earlier, others, mine = copies()[:15], copies(), [row_of("a:b", r, FINISHED) for r in copies()]
    for is_overtaken in True, False:
        slow, quick = open_host(place := new_place()), open_host(place)
        quick.send(*earlier)
        draft = slow.store.draft(mine)
        quick.send(*others)
        draft = draft if is_overtaken else slow.store.draft(mine)
        with slow.store.writing(slow.now_s) as writer:
            writer.add_rows(draft)
        found = [row[:-1] for row in slow.store.db.every(ORDERS)]
        assert slow.store.counts()["orders"] == len(found)
        stored.append(found)
    assert stored[0] == stored[1]
