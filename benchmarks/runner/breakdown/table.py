"""The table: a column for each phase, and a row for each measure."""

import math
from collections.abc import Callable
from statistics import median

from .. import tables
from . import limits
from .record import Record
from .span import Span, quantile, typical

UNUSUAL = 1.25
CAUSES = "snapshot", "read", "scan", "lock", "table_lock", "sequence", "commit"


def markdown(records: list[Record]) -> str:
    spans = [Span(records, number) for number in range(min(len(it.phases) for it in records))]
    columns = [column(span) for span in spans]
    heads = dict.fromkeys(head for cells in columns for head in cells)
    rows = [[head, *(cells.get(head, "") for cells in columns)] for head in heads]
    names = [span.name.capitalize() if span.name in ("load", "audit") else f"`{span.name}`" for span in spans]
    return f"{describe_hardware(records)}\n\n{tables.table(['', *names], [row for row in rows if any(row[1:])])}"


def describe_hardware(records: list[Record]) -> str:
    roles = {role: [it for it in records if it.role == role] for role in ("nodes", "stores", "loaders")}
    machines = ", ".join(f"{len(its)} {role} of {typical('cores', its):.0f} cores" for role, its in roles.items())
    return (
        f"{records[0].accounts:,} accounts and no history, on {machines}. On the median machine, an idle round trip "
        f"takes {typical('round_trip', records) * 1e3:.2g} ms, and one stream carries "
        f"{typical('network_bytes', records) / 1e6:,.0f} MB/s. The median store's disk writes "
        f"{typical('disk_bytes', roles['stores']) / 1e6:,.0f} MB/s, "
        f"and syncs in {typical('sync', roles['stores']) * 1e3:.2g} ms."
    )


def column(span: Span) -> dict[str, str]:
    outcome = {"Outcome": "FAILED, " + span.failures[0] if span.failures else "passed"}
    if not span.summary and span.name not in ("load", "audit"):
        return outcome
    stored = sum(node.at("commits", span.start(node)) for node in span.nodes)
    bounds, summary = limits.least_seconds(span, stored), span.summary
    limit = max(seconds for seconds, _ in bounds.values())
    trips = span.values("round_trip", span.nodes)
    packets, size = (
        quantile((span.rise(it, [node]) for node in span.nodes), 0.5) for it in ("sent_packets", "sent_bytes")
    )
    return {
        "**Took,** s": f"**{span.seconds:.1f}**" + (describe_rate(span) if summary else ""),
        "**Limit,** s": f"**{limit:.2g}**",
        "How the limit is counted, s": "; ".join(f"{it} {least:.2g} = {how}" for it, (least, how) in bounds.items()),
        "**Half, 90% and all** of the nodes had finished, s": three(list(span.finishes.values())),
        "At its own pace, each would end an equal share of the offer, s": three(paces(span)) if paces(span) else "",
        "**A transfer:** typical, slowest 1%, longest, ms": describe_waits(span) if summary else "",
        "Its limit, ms": f"{least[0] * 1e3:.2g} = {least[1]}" if summary and (least := limits.least_wait(span)) else "",
        **{
            f"**{role.capitalize()}:** their cores' time": shares(span, role) for role in ("nodes", "stores", "loaders")
        },
        "Nodes' shards": describe_shards(span),
        "Nodes' CPU for a transfer, µs": f"{span.cpu(span.nodes) / commits(span) * 1e6:.0f}" if summary else "",
        "**What SQL waited for**": waits(span, span.nodes),
        "Stores' time in syncs of the log; the busiest's": describe_syncs(span),
        "The median node sent, a second": f"{packets / span.until:,.0f} packets, {size / span.until / 1e6:.3g} MB",
        "A round trip beside it: typical, slowest 1%, ms": ", ".join(
            f"{quantile(trips, it) * 1e3:.1f}" for it in (0.5, 0.99)
        ),
        "**Why the last were last**": "<br>".join(explain(span, node) for node in last_nodes(span)),
    } | outcome


def three(values: list[float]) -> str:
    return ", ".join(f"{quantile(values, share):.1f}" for share in (0.5, 0.9, 1))


def commits(span: Span, nodes: list[Record] | None = None) -> float:
    return max(1, span.rise("commits", nodes or span.nodes))


def paces(span: Span) -> list[float]:
    """The generator drops its backlog when the time is over, so all nodes stop together however far behind they are."""
    if not span.summary.get("offered"):
        return []
    share = span.summary["offered"] * len(span.summary["timeline"]) / len(span.nodes)
    return [span.until * share / commits(span, [node]) for node in span.nodes]


def describe_rate(span: Span) -> str:
    mishaps = "".join(f", {count:,} {name}" for name in ("unknown", "failed") if (count := span.summary[name]))
    return f", at {span.summary['tps']:,} a second (worst second {span.summary['slowest_second']:,}){mishaps}"


def describe_waits(span: Span) -> str:
    return ", ".join(f"{span.summary[it]:,.0f}" for it in ("p50_ms", "p99_ms", "max_ms"))


def shares(span: Span, role: str) -> str:
    """Sending is all other work: the process's time in the kernel, and what the machine does beside the process."""
    machines: list[Record] = getattr(span, role)
    seconds = {"computing": span.rise("user", machines)}
    seconds["sending" + " and writing" * (role == "stores")] = max(
        0, span.rise("busy", machines) - seconds["computing"]
    )
    seconds |= {"on disk": span.rise("disk", machines), "stolen": span.rise("stolen", machines)}
    seconds["waiting"] = span.rise("idle", machines)
    return ", ".join(f"{name} {span.share(time, machines):.0%}" for name, time in seconds.items())


def describe_shards(span: Span) -> str:
    ran = [span.rise(name, [node]) / span.until for node in span.nodes for name in node.samples[-1] if "shard " in name]
    starved = span.rise("without_a_core", span.nodes) / span.until / max(1, len(ran))
    return f"the median ran {quantile(ran, 0.5):.0%}, the busiest {quantile(ran, 1):.0%}; {starved:.0%} without a core"


def describe_syncs(span: Span) -> str:
    times = [span.rise('store_sync_microseconds{lane="logs"}', [it]) / 1e6 / span.until for it in span.stores]
    return f"{median(times):.0%}; {max(times):.0%}"


def waits(span: Span, nodes: list[Record], most: int = 6) -> str:
    """For a transfer, in ms; or else as shares of all waits."""
    seconds = {cause: span.rise(f'wait_seconds_sum{{cause="{cause}"}}', nodes) for cause in CAUSES}
    seconds["admission"] = span.rise("admission_wait_microseconds", nodes) / 1e6
    seconds["log"] = min(seconds["commit"], span.rise("log_wait_microseconds", nodes) / 1e6)
    seconds["commit before its log"] = seconds.pop("commit") - seconds["log"]
    total = sum(seconds.values())
    largest = [it for it in sorted(seconds.items(), key=lambda it: -it[1])[:most] if it[1] > total / 100]
    if span.summary:
        return ", ".join(f"{cause} {time / commits(span, nodes) * 1e3:.1f}" for cause, time in largest) + " ms"
    return ", ".join(f"{cause} {time / total:.0%}" for cause, time in largest)


def last_nodes(span: Span) -> list[Record]:
    ends = paces(span) or list(span.finishes.values())
    ordered = sorted(zip(ends, span.nodes, strict=True), key=lambda it: -it[0])
    return [node for _, node in ordered[: math.ceil(len(ordered) / 10)]]


def explain(span: Span, node: Record) -> str:
    """Whatever sets it apart from the median node. If nothing does, it waited for others."""

    def against_median(measure: Callable[[Record], float]) -> float:
        return measure(node) / max(1e-9, median(map(measure, span.nodes)))

    def stolen(it: Record) -> float:
        """Of the time for which it wanted to run."""
        return span.rise("stolen", [it]) / max(1e-9, span.rise("stolen", [it]) + span.rise("busy", [it]))

    speed = against_median(lambda it: it.hardware["speed"] * (1 - stolen(it)))
    work = against_median(lambda it: span.rise("user", [it], span.seconds) * it.hardware["speed"])
    reasons = ["a fault: evicted"] * (span.rise("removals", [node], span.seconds) > 0)
    reasons += ["a fault: demoted"] * any(span.values("demoted", [node]))
    reasons += [f"a slower machine (×{speed:.2f}, {stolen(node):.0%} stolen)"] * (speed < 1 / UNUSUAL)
    reasons += [f"more work (×{work:.1f})"] * (work > UNUSUAL)
    return f"{node.host}: " + (", ".join(reasons) or f"waiting for others ({waits(span, [node], 2) or 'idle'})")
