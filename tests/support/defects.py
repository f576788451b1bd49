"""Ways to patch a defect into the shipped node or client."""

from entlink.client.session import Session
from entlink.node.service import handover


def wrap(patch, owner, name, replacement):
    """`replacement` gets the original, and then its arguments."""
    original = getattr(owner, name)
    patch.setattr(owner, name, lambda *args, **kwargs: replacement(original, *args, **kwargs))


def tamper(patch, kind, change, nodes="ab"):
    """Alter, or with None withhold, what nodes are about to send to their applications."""

    def tampered(original, end, *args):
        pairs = original(end, *args)
        here = "a" if end.leads else "b"
        return change(pairs) if isinstance(pairs, kind) and here in nodes else pairs

    for name in ("stored_pairs", "measured_pairs"):
        wrap(patch, handover, name, tampered)


def withhold(patch, unwanted):
    def next_event(original, session):
        event = original(session)
        return next_event(original, session) if unwanted(event) else event

    wrap(patch, Session, "next_event", next_event)
