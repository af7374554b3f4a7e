"""The least time that the hardware could need. What it can do is measured; what the work must cost is estimated."""

from .span import Span, typical

ROW_SECONDS = 0.15e-6
"""To look at one row in memory."""
OPERATION_SECONDS = 2e-6
"""For one statement, or one change of a tree."""
SOCKET_SECONDS = 6.5e-6
"""For one write or read of a socket."""
ACCOUNT_BYTES, TRANSFER_BYTES, COPIES = 85, 100, 3
STATEMENTS, CHANGES, INNER_TRIPS = 5, 4, 2


def least_seconds(span: Span, stored_transfers: float) -> dict[str, tuple[float, str]]:
    """By resource, with how it was counted. The largest is the limit."""
    accounts = span.records[0].accounts
    if span.name == "audit":
        return {"CPU": computing(span, accounts + stored_transfers, ROW_SECONDS)}
    if span.name == "load":
        # A row is parsed, put into its leaf and logged, and leaves are filled in order.
        return {"CPU": computing(span, accounts, 3 * ROW_SECONDS)} | storing(span, accounts, ACCOUNT_BYTES)
    count = (span.summary["offered"] or span.summary["tps"]) * len(span.summary["timeline"])
    each = (STATEMENTS + CHANGES) * OPERATION_SECONDS + 2 * client_trips(span) * SOCKET_SECONDS
    wait, clients = least_wait(span)[0], span.summary["clients"]
    connections = count * wait / clients, f"{count / 1e6:.3g} M × {wait * 1e3:.2g} ms / {clients:,}"
    return {"CPU": computing(span, count, each), "connections": connections} | storing(span, count, TRANSFER_BYTES)


def least_wait(span: Span) -> tuple[float, str]:
    trips = client_trips(span) + INNER_TRIPS * (2 if client_trips(span) > 1 else 1)
    return trips * typical("round_trip", span.records) + typical("sync", span.stores), f"{trips} idle trips and a sync"


def client_trips(span: Span) -> int:
    return STATEMENTS if span.summary["style"] == "interactive" else 1


def computing(span: Span, count: float, each: float) -> tuple[float, str]:
    cores = sum(node.hardware["cores"] for node in span.nodes)
    return count * each / cores, f"{count / 1e6:.3g} M × {each * 1e6:.3g} µs / {cores:.0f} cores"


def storing(span: Span, count: float, each: int) -> dict[str, tuple[float, str]]:
    """Every byte goes to three stores, once."""
    size = count * each * COPIES
    rates = {it: sum(store.hardware[f"{it}_bytes"] for store in span.stores) for it in ("network", "disk")}
    return {it: (size / rate, f"{size / 1e9:.2g} GB / {rate / 1e9:.2g} GB/s") for it, rate in rates.items()}
