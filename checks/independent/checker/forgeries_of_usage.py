"""Ways to forge what `entlink usage` printed."""

from .forger import Forger, forgery


def _row(f: Forger) -> dict:
    """One that has a fulfilled order, on a link that has forgotten nothing."""
    lossy = {order.link for order in f.history.forgotten}
    order = next(order for order in f.orders() if order.link not in lossy)
    account = order.link, order.client.node, order.client.app
    rows = (row for report in f.history.usage for row in report["rows"])
    return next(row for row in rows if (row["link"], row["node"], row["app"]) == account)


@forgery("11.1")
def an_order_billed_twice(f: Forger):
    _row(f)["fulfilled"] += 1


@forgery("11.1")
def an_order_left_out_of_usage(f: Forger):
    _row(f)["fulfilled"] -= 1


@forgery("11.1")
def usage_billed_to_another_receiver(f: Forger):
    _row(f)["receiver"] = "stranger"


@forgery("11.2")
def pairs_billed_twice(f: Forger):
    row = _row(f)
    row["pairs"] = 2 * row["pairs"] + row["pairs_in_doubt"]


@forgery("11.3")
def usage_presumed_without_a_restart(f: Forger):
    report = next(r for r in f.history.usage if r["complete"])
    f.forget_faults()
    report["links"][0]["state"] = "presumed"
    report.update(status=3, complete=False)
