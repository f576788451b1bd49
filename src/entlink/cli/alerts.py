"""Print Prometheus rules for what needs a person. Planned work fires none of them.

entlink alerts > /etc/prometheus/entlink.rules.yml

They use the metrics of `entlink dashboard`, which Prometheus must scrape with its token.
"""

import argparse
from importlib import resources


def add_arguments(parser: argparse.ArgumentParser) -> None:
    """The command has no options."""


def run(args: argparse.Namespace) -> int:
    print((resources.files("entlink.monitor") / "alerts.yml").read_text(), end="")
    return 0
