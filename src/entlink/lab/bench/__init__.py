"""Replays a scenario, audits what happened, and reports the figures."""
