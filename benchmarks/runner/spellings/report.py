"""Each spelling beside its twin and PostgreSQL, worst first."""

from collections import defaultdict
from statistics import median

from .run import Outcome
from .spelling import twin_of

GOAL, GOAL_AFTER_A_DISTURBANCE, LEAST_COUNT_SHOWN = 0.6, 0.9, 0.02


def counters(outcome: Outcome) -> str:
    shown = {name: it for name, it in outcome.counters.items() if it >= LEAST_COUNT_SHOWN or name == "recoveries"}
    return " ".join(f"{name}={it:.2f}" for name, it in sorted(shown.items()))


def line(outcome: Outcome) -> str:
    before = f" ({outcome.rate_before:.0f} before)" if outcome.rate_before is not None else ""
    failures = f"  FAILED: {'; '.join(outcome.wrong)}" * bool(outcome.wrong)
    return f"{outcome.spelling} on {outcome.server}: {outcome.rate:.0f}/s{before}  {counters(outcome)}{failures}"


def table(outcomes: list[Outcome]) -> str:
    """The verdicts are on the last server that is not PostgreSQL. Several runs of one spelling give their median."""
    runs = defaultdict(list)
    for outcome in outcomes:
        runs[outcome.spelling, outcome.server].append(outcome)
    servers = list(dict.fromkeys(it.server for it in outcomes))
    peers = [it for it in servers if it.startswith("PostgreSQL")]
    judged = ([it for it in servers if it not in peers] or peers)[-1]

    def rate(spelling: str, server: str) -> float:
        """Before any disturbance."""
        return median([it.rate_before or it.rate for it in runs[spelling, server]] or [0])

    def share(spelling: str, server: str) -> float:
        return rate(spelling, server) / (rate(twin_of(spelling), server) or 1)

    def recovered(spelling: str, server: str) -> float | None:
        shares = [it.rate / it.rate_before for it in runs[spelling, server] if it.rate_before]
        return median(shares) if shares else None

    def cell(spelling: str, server: str) -> str:
        if not runs[spelling, server]:
            return ""
        back = recovered(spelling, server)
        notes = f"{share(spelling, server):.0%}" + (f", then {back:.0%}" if back is not None else "")
        return f"{rate(spelling, server):,.0f}" + f" ({notes})" * (server not in peers)

    def misses(spelling: str) -> list[str]:
        back = recovered(spelling, judged)
        found = {
            "AUDIT": any(it.wrong for server in servers for it in runs[spelling, server]),
            "twin": share(spelling, judged) < GOAL,
            "recovery": back is not None and back < GOAL_AFTER_A_DISTURBANCE,
            "PostgreSQL": any(rate(spelling, judged) < rate(spelling, peer) for peer in peers),
        }
        return [name for name, is_so in found.items() if is_so]

    def badness(spelling: str) -> tuple[bool, float]:
        back = recovered(spelling, judged)
        return "AUDIT" not in misses(spelling), share(spelling, judged) * min(1, 1 if back is None else back)

    spellings = sorted({it.spelling for it in outcomes if it.server == judged}, key=badness)
    rows = [["Spelling", *servers, "Misses", "For each answer"], ["---"] * (len(servers) + 3)]
    for it in spellings:
        why = counters(runs[it, judged][-1])
        rows.append([f"`{it}`", *(cell(it, server) for server in servers), ", ".join(misses(it)), why])
    summary = f"{sum(not misses(it) for it in spellings)} of {len(spellings)} meet the goals."
    failures = [line(it) for it in outcomes if it.wrong] or ["Every audit passed."]
    return "\n".join([*(f"| {' | '.join(row)} |" for row in rows), "", summary, *failures])
