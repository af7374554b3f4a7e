"""A step as lines for the terminal, while the run goes on."""

from .results import Step

SERVERS = ("nodes", "stores", "postgres")
COUNTS = {
    "link_writes": "socket writes",
    "log_appends": "log appends",
    "remote_operations": "remote operations",
    "page_transfers": "pages moved",
    "sleeps": "sleeps",
}


def lines(step: Step, is_verbose: bool, bursts: int) -> list[str]:
    if step.statement:
        head = f"{step.name}: {'over ' * step.is_cut_short}{1000 * step.seconds:,.2f} ms"
        return [head, *(f"  ERROR {error}" for error in step.errors), *[f"  {step.statement}"] * is_verbose]
    waits = ", ".join(f"{name} {ms:.1f}" for name, ms in step.waits_ms.items())
    if step.name:
        head = f"{step.name}: {step.seconds:.2f} s" + " (cancelled)" * step.is_cut_short
        cpu = f"  servers' CPU {step.cpu_us(*SERVERS) / 1e6:.1f} s"
        found = [head + cpu + f"  payments' ms: {waits}" * bool(waits)]
    else:
        found = [
            f"{step.clients} clients: {step.tps:,.0f}/s" + f"  ms: {waits}" * bool(waits),
            "  " + cpu_and_counts(step),
        ]
    found += [f"  {line}" for line in step.turns]
    if endurance := step.endurance():
        found.append(f"  {endurance}")
    if step.notes or step.errors:
        found.append("  " + "; ".join(step.notes + [f"ERROR {error}" for error in step.errors]))
    if is_verbose or endurance:
        found.append("  rate/p99 by second: " + " ".join(f"{it['tps']:.0f}/{it['p99_ms']:.0f}" for it in step.timeline))
    if is_verbose:
        found += [f"  cores: {line}" for line in step.threads]
        found += [f"  {name} {value:g}" for name, value in step.costs.items()]
    if bursts and (seconds := sorted(enumerate(step.timeline, 1), key=lambda it: it[1]["p99_ms"])):
        found.append("  the median second, and the worst:")
        for number, second in [seconds[len(seconds) // 2], *seconds[-bursts:]]:
            found.append(f"    {number}: " + ", ".join(f"{name} {value:.0f}" for name, value in second.items()))
    return found


def cpu_and_counts(step: Step) -> str:
    roles = [role for role in (*SERVERS, "backup", "client") if step.cpu_us(role)]
    cpu = [f"{role} {step.cost('user_us', role):.0f}+{step.cost('kernel_us', role):.0f}" for role in roles]
    cpu += [f"idle {step.cost('idle_us'):.0f}"] + [f"stolen {step.stolen:.0%}"] * (step.stolen >= 0.01)
    counts = {"frames": step.frames()} | {label: step.cost(name, "nodes") for name, label in COUNTS.items()}
    parts = [f"{label} {count:.3g}" for label, count in counts.items() if count >= 0.001]
    if calls := [f"{count:.1f}" for role in SERVERS if (count := step.cost("system_calls", role))]:
        parts.append(f"system calls {'+'.join(calls)}")
    parts += [f"instructions {count:,.0f}" for count in [step.instructions()] if count]
    return f"µs (user+kernel): {', '.join(cpu)}  {', '.join(parts)}".rstrip()
