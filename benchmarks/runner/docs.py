"""Writes the part of docs/benchmarks.md that comes from results, and its picture."""

from . import pictures, tables
from .cases import ROOT, BenchmarkError
from .results import Result

PAGE, PICTURE = ROOT / "docs/benchmarks.md", ROOT / "docs/throughput.svg"
START, END = "<!-- Written by benchmarks/run --write-docs -->", "<!-- End of what it writes -->"
BUILDS = {
    "dist": "the packaged build (`scripts/package`), with a recorded profile",
    "release": "the plain build (`cargo build --release`), without a recorded profile",
}


def conditions(results: list[Result]) -> str:
    def all_of(key: str, among: list[Result] = results) -> list[str]:
        return sorted({str(it.conditions[key]) for it in among})

    ours, theirs = ([it for it in results if it.is_postgres == side] for side in (False, True))
    builds = (BUILDS.get(build, f"a build named `{build}`") for build in all_of("build", ours))
    seconds = sorted({it.settings["seconds"] for it in results if not it.is_batch() and "seconds" in it.settings})
    stolen = max(it.best().stolen for it in results)
    facts = {
        "Measured": " and ".join(all_of("date")),
        "Machine": f"{' or '.join(all_of('cores'))} cores of {' or '.join(all_of('processor'))}",
        "tidepool": "; ".join(builds),
        "PostgreSQL": ", ".join(all_of("build", theirs)),
        "Each count of clients ran for": " or ".join(seconds) + " s" * bool(seconds),
        "TLS": " or ".join("on" if it == "True" else "off" for it in all_of("tls")),
        "Added round trip": " or ".join(f"{it} µs" for it in all_of("round_trip_us") if it != "0"),
        "Time kept by the machine's host": f"at most {stolen:.1%} of a run that is shown",
    }
    return "\n".join(f"- {name}: {fact}." for name, fact in facts.items() if fact)


def write(results: list[Result]) -> None:
    before, start, rest = PAGE.read_text().partition(START)
    _, end, after = rest.partition(END)
    if not (start and end):
        raise BenchmarkError(f"{PAGE} must have the lines {START} and {END}")
    parts = [conditions(results) + "\n\n" + tables.verdict(results)]
    if rates := tables.rates(results):
        PICTURE.write_text(pictures.scores(results).svg())
        parts += ["## Transactions a second", f"![Each case, on tidepool and on PostgreSQL]({PICTURE.name})", rates]
        parts += ["## The cost of a transaction", tables.costs(results)]
    if jobs := tables.jobs(results):
        parts += ["## Batch work", jobs]
    PAGE.write_text("\n\n".join([before + START, *parts, END + after]))
