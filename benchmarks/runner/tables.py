"""Results as tables of Markdown. Runs of one case on one server share a cell."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from statistics import geometric_mean, median

from .results import NULL, Result, Step

Runs = dict[tuple[str, str], list[Result]]


def group(results: Iterable[Result]) -> Runs:
    runs: Runs = defaultdict(list)
    for result in results:
        runs[result.case, result.server].append(result)
    return dict(runs)


def table(heads: list[str], rows: list[list[str]]) -> str:
    lines = ["| " + " | ".join(row) + " |" for row in [heads, *rows]]
    return "\n".join([lines[0], "|" + "---|" * len(heads), *lines[1:]]) if rows else ""


def baseline(results: list[Result]) -> str:
    """The server that ratios are over: the first PostgreSQL, or else the first server."""
    return next((result for result in results if result.is_postgres), results[0]).server


def rates(results: list[Result]) -> str:
    """Every run's best step. The ratio is a server's worst score over the baseline's best."""
    runs, rows = group(result for result in results if not result.is_batch()), []
    for (case, server), ours in runs.items():
        theirs = runs.get((case, baseline(results)), ours)
        best = max(run.score() for run in theirs)
        ratio = f"**{min(run.score() for run in ours) / best:.2f}**" if best and theirs is not ours else ""
        rows.append([f"`{case}`", server, "; ".join(map(describe_rate, ours)), ratio.replace("**0.00**", "no score")])
    return table(["Case", "Server", "A second (p99 in ms, clients), for each run", "Ratio"], rows)


def describe_rate(run: Result) -> str:
    if run.failures():
        return "FAILED"
    step = run.best()
    p99 = f"{step.waits_ms['p99']:.1f}" if "p99" in step.waits_ms else "?"
    remarks = ", over the limit" * (not run.is_in_time(step)) + f", host kept {step.stolen:.0%}" * (step.stolen > 0.03)
    remarks += f", {endurance}" if (endurance := step.endurance()) else ""
    return f"{step.tps:,.0f} ({p99}, {step.clients}){remarks}"


def costs(results: list[Result]) -> str:
    """For one transaction, as the median of the runs' best steps."""
    columns: dict[str, Callable[[Step], float]] = {
        "User µs": lambda step: step.cost("user_us", "nodes", "postgres"),
        "Kernel µs": lambda step: step.cost("kernel_us", "nodes", "postgres"),
        "Stores µs": lambda step: step.cpu_us("stores"),
        "Client µs": lambda step: step.cpu_us("client"),
        "Frames": Step.frames,
        "Socket writes": lambda step: step.cost("link_writes", "nodes"),
        "Log appends": lambda step: step.cost("log_appends", "nodes"),
        "System calls": lambda step: step.cost("system_calls"),
    }
    if any(step.instructions() for result in results for step in result.steps):
        columns["Instructions"] = Step.instructions
    rows = []
    for (case, server), runs in group(it for it in results if not it.is_batch() and not it.failures()).items():
        middles = (median(column(run.best()) for run in runs) for column in columns.values())
        rows.append([f"`{case}`", server, *(f"{it:,.0f}" if it >= 10 else f"{it:.2g}" if it else "" for it in middles)])
    return table(["Case", "Server", *columns], rows)


def floors(results: list[Result]) -> str:
    """Each run's waits, and their ratio to the median of the null program's runs on as many nodes."""
    nulls, rows = [it for it in results if it.conditions["build"] == NULL and not it.failures()], []
    for (case, server), runs in group(it for it in results if not it.failures()).items():
        if theirs := [it.best() for it in nulls if (it.case, it.nodes) == (case, runs[0].nodes)]:
            rows.append([f"`{case}`", server])
            for share in "p50", "p99":
                floor, ours = median(it.waits_ms[share] for it in theirs), [it.best().waits_ms[share] for it in runs]
                rows[-1].append("; ".join(f"{ms:.1f} (×{ms / floor:.2f})" for ms in ours))
    return table(["Case", "Server", "p50 in ms (times the null program's)", "p99"], rows)


def turns(results: list[Result]) -> str:
    steps = ((it, step) for it in results for step in it.steps)
    return "\n".join(f"- `{it.case}`, {step.clients} clients, {line}" for it, step in steps for line in step.turns)


def jobs(results: list[Result]) -> str:
    """Seconds for each run. The ratio is the baseline's best over a server's worst, so above 1 is faster."""
    steps: defaultdict[tuple[str, str], defaultdict[str, list[Step]]] = defaultdict(lambda: defaultdict(list))
    batches = [result for result in results if result.is_batch()]
    for result in batches:
        for step in result.steps:
            if not step.statement:
                steps[result.case, step.name][result.server].append(step)
    servers = list(dict.fromkeys(result.server for result in batches))
    base = baseline(results)
    others = [server for server in servers if server != base and base in servers]
    ratios: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
    rows = []
    for (case, name), runs in steps.items():
        rows.append([f"`{case}`", name, *("; ".join(map(describe_job, runs[server])) for server in servers)])
        for server in others:
            if runs[base] and runs[server] and not any(it.errors for it in runs[base] + runs[server]):
                ratios[case, server].append(
                    min(it.seconds for it in runs[base]) / max(it.seconds for it in runs[server])
                )
                rows[-1].append(f"**{ratios[case, server][-1]:.2g}**")
            else:
                rows[-1].append("")
    for case in dict.fromkeys(case for case, _ in ratios):
        means = (
            f"**{geometric_mean(it):.2g}** of {len(it)}" if (it := ratios[case, server]) else "" for server in others
        )
        rows.append([f"`{case}`", "geometric mean", *[""] * len(servers), *means])
    return table(["Case", "Job", *(f"{server}, s" for server in servers), *(f"Ratio, {it}" for it in others)], rows)


def statements(results: list[Result]) -> str:
    """Those that take over three times as long as on the baseline and a millisecond, by each server's best round."""
    best: defaultdict[tuple[str, str], dict[str, float]] = defaultdict(dict)
    for result in results:
        for step in (it for it in result.steps if it.statement and not it.errors):
            times = best[result.case, result.server]
            times[step.name] = min(1000 * step.seconds, times.get(step.name, math.inf))
    parts = []
    for (case, server), ours in best.items():
        theirs = best.get((case, baseline(results)), ours)
        if theirs is not ours and (both := [(name, ms, theirs[name]) for name, ms in ours.items() if name in theirs]):
            slow = sorted((it for it in both if it[1] > 3 * it[2] + 1), key=lambda it: it[2] / it[1])
            mean = geometric_mean(ms / base for _, ms, base in both)
            rows = [[name, f"{ms:,.2f}", f"{base:,.2f}", f"{ms / base:,.1f}"] for name, ms, base in slow]
            parts += [
                f"`{case}` on {server}: {len(slow)} of {len(both)} are slow. "
                f"The geometric mean is {mean:.2f} times as long.",
                table(["Statement", "ms", f"{baseline(results)}, ms", "Times as long"], rows),
            ]
    return "\n\n".join(filter(None, parts))


def describe_job(step: Step) -> str:
    payments = f" (payments' p99 {step.waits_ms['p99']:,.0f} ms)" if step.waits_ms else ""
    return "FAILED" if step.errors else "over " * step.is_cut_short + f"{step.seconds:.2f}{payments}"


def failures(results: list[Result]) -> list[str]:
    """With the jobs whose results differ between any two runs of the same settings."""
    found = [f"{it.case} on {it.server}: {failure}" for it in results for failure in it.failures()]
    digests: defaultdict[tuple[str, str, str], set[str]] = defaultdict(set)
    for result in results:
        for step in result.steps:
            digests[result.case, step.name, str(result.settings)] |= {step.digest} - {""}
    return found + [f"{case}: the results of {name} differ" for (case, name, _), it in digests.items() if len(it) > 1]


def verdict(results: list[Result]) -> str:
    return "\n".join(f"- FAILED: {it}" for it in failures(results)) or "Every audit passed."


def summary(results: list[Result]) -> str:
    parts = costs, rates, floors, turns, jobs, statements, verdict
    return "\n\n".join(filter(None, (part(results) for part in parts)))
