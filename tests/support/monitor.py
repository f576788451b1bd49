"""Made-up reports, and a real dashboard process."""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import contextmanager

from entlink.wire.client_messages import LinkReport, Report

PATIENCE_S = 60


def link_report(peer, state="idle", *, counters=None, waits=None, open_orders=0, sum_ms=0):
    return LinkReport(peer, state, False, 1, open_orders, counters or {}, waits or {}, sum_ms)


def report(node, *links, uptime_s=10.0, draining=False, disk_trouble=None):
    return Report(1, node, uptime_s, 1, draining, disk_trouble, {"syncs": 3}, list(links))


def eventually(condition):
    """Waits for a true value, and returns it."""
    give_up_s = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < give_up_s, "the condition never held"
        time.sleep(0.05)
    return value


class Dashboard:
    def __init__(self, url, token):
        self.url, self.token = url, token
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get(self, path, *, signed_in=True, **headers):
        """The status and the body."""
        if signed_in:
            headers.setdefault("Authorization", f"Bearer {self.token}")
        request = urllib.request.Request(self.url + path, headers=headers)
        try:
            with self._opener.open(request) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read().decode()

    def json(self, path):
        return json.loads(self.get(path)[1])


@contextmanager
def running_dashboard(layout, *options):
    """Ready on entry. It must end cleanly on SIGTERM, with no traceback or error."""
    command = [sys.executable, "-m", "entlink", "dashboard", "-d", layout.directory, "--port", "0"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([*command, *options], **pipes) as process:
        try:
            url = process.stdout.readline().split()[-1]
            dashboard = Dashboard(url, layout.dashboard_token.read_text().strip())
            eventually(lambda: dashboard.get("api/network")[0] == 200)
            yield dashboard
        finally:
            process.terminate()
        log = process.communicate()[1]
        assert process.returncode == 0, log
        assert all(
            line.startswith("{") and '"level":"error"' not in line for line in log.splitlines()
        ), log
