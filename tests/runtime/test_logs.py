import datetime
import json
import logging
import os

from entlink.model.time import SECOND
from entlink.runtime import logs


def record(**fields):
    return logging.makeLogRecord({"levelno": logging.INFO, "levelname": "INFO", **fields})


def test_a_line_is_json_with_its_extras_on_the_skewed_clock():
    formatter = logs.JsonFormatter("n1", skew_ns=lambda: -5 * SECOND)
    text = formatter.format(record(msg="a\nb" + "x" * 9000, created=1000, link="a:b"))
    line = json.loads(text)
    assert "\n" not in text
    assert datetime.datetime.fromisoformat(line["time"]).timestamp() == 995
    assert (line["part"], line["level"], line["link"]) == ("n1", "info", "a:b")
    assert len(line["message"]) == logs.MAX_MESSAGE_CHARS


def test_a_storm_of_lines_is_cut_short_and_counted():
    now = 0.0
    limit = logs.RateLimit(lambda: now)
    assert sum(limit.filter(record()) for _ in range(logs.BURST_LINES + 70)) == logs.BURST_LINES
    now = 1.0
    later = record()
    assert limit.filter(later)
    assert later.dropped_lines == 70


def test_a_storm_of_warnings_hides_no_error():
    limit = logs.RateLimit(lambda: 0.0)
    assert not all(limit.filter(record(levelno=logging.WARNING)) for _ in range(1000))
    assert limit.filter(record(levelno=logging.ERROR))


def test_a_stalled_file_holds_nobody_up_and_its_queue_is_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.root, "level", logging.root.level)
    monkeypatch.setattr(logging, "raiseExceptions", True)
    monkeypatch.setattr(logs, "MAX_WAITING_LINES", 5)
    monkeypatch.setattr(logs, "LAST_LINES_WAIT_S", 60)
    os.mkfifo(path := tmp_path / "a.log")  # Opening it waits for a reader.
    logs.start_logging("a", path)
    for number in range(20):
        logging.root.error("%d", number)
    with path.open() as file:
        logs.flush_log()
        logging.root.error("last")
        logs.flush_log()
        logging.root.handlers[0].close()
        *kept, last = map(json.loads, file)
    assert [int(line["message"]) for line in kept] == [*range(len(kept))] and 5 <= len(kept) <= 6
    assert len(kept) + last["dropped_lines"] == 20
