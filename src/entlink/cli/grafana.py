"""Print a Grafana dashboard, to import or to put in a folder that Grafana provisions.

entlink grafana > entlink.json

It shows the metrics of `entlink dashboard`, which Prometheus must scrape with its token.
"""

import argparse
import json

from entlink.monitor.grafana import dashboard


def add_arguments(parser: argparse.ArgumentParser) -> None:
    """The command has no options."""


def run(args: argparse.Namespace) -> int:
    print(json.dumps(dashboard(), indent=2))
    return 0
