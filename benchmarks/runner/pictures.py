"""Results as pictures in SVG."""

import math
from collections import defaultdict
from collections.abc import Callable
from html import escape

from . import tables
from .cases import BenchmarkError
from .results import Result

WIDTH, LEFT, RIGHT, PANEL_HEIGHT = 760, 80, 220, 200
COLOURS = ["#0b7285", "#6c757d", "#e67700", "#5f3dc4", "#c92a2a", "#2b8a3e"]
# For each name, each x, and the y of each run.
Series = defaultdict[str, defaultdict[float, list[float]]]


class Picture:
    def __init__(self, title: str) -> None:
        self.parts: list[str] = []
        self.height = 30
        self.text(10, 20, title)

    def text(self, x: float, y: float, words: str, anchor: str = "start", colour: str = "#333") -> None:
        self.parts.append(
            f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'
        )

    def line(self, points: list[tuple[float, float]], colour: str, width: int = 1) -> None:
        path = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
        self.parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"/>')

    def bar(self, name: str, length: float, words: str, colour: str) -> None:
        self.text(10, self.height + 12, name)
        self.parts.append(f'<rect x="150" y="{self.height}" width="{length:.0f}" height="14" fill="{colour}"/>')
        self.text(156 + length, self.height + 12, words)
        self.height += 16

    def panel(self, across: str, up: str, series: Series, worst: Callable[[list[float]], float]) -> None:
        """Each run gets a dot, and a line joins the worst."""
        if not series:
            raise BenchmarkError(f"no result has {up} against {across}")
        top, bottom = self.height + 28, self.height + 28 + PANEL_HEIGHT
        x, x_ticks = axis([at for points in series.values() for at in points], LEFT, WIDTH - RIGHT)
        y, y_ticks = axis([it for points in series.values() for runs in points.values() for it in runs], bottom, top)
        self.text(10, top - 14, up, colour="#666")
        for tick in y_ticks:
            self.line([(LEFT, y(tick)), (WIDTH - RIGHT, y(tick))], "#e4e4e4")
            self.text(LEFT - 8, y(tick) + 4, f"{tick:,.10g}", "end")
        for tick in x_ticks:
            self.text(x(tick), bottom + 18, f"{tick:,.10g}", "middle")
        self.text((LEFT + WIDTH - RIGHT) / 2, bottom + 36, across, "middle", "#666")
        for number, (name, points) in enumerate(series.items()):
            colour = COLOURS[number % len(COLOURS)]
            self.line([(x(at), y(worst(runs))) for at, runs in sorted(points.items())], colour, 2)
            dots = ((x(at), y(run)) for at, runs in points.items() for run in runs)
            self.parts += [f'<circle cx="{cx:.0f}" cy="{cy:.0f}" r="2.5" fill="{colour}"/>' for cx, cy in dots]
            self.text(WIDTH - RIGHT + 8, top + 16 * number + 4, name, colour=colour)
        self.height = bottom + 40

    def svg(self) -> str:
        size = f'viewBox="0 0 {WIDTH} {self.height + 8}" width="{WIDTH}"'
        head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
        return "\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *self.parts, "</svg>\n"])


def axis(values: list[float], start: float, end: float) -> tuple[Callable[[float], float], list[float]]:
    """Where a value goes, and the ticks. Values that differ a hundredfold get a logarithmic axis."""
    least, most = min(values), max(*values, 1)
    if 0 < least < most / 100:
        low, high = math.floor(math.log10(least)), math.ceil(math.log10(most))
        ticks = [10.0**power for power in range(low, high + 1)]
        return lambda value: start + (end - start) * (math.log10(value) - low) / (high - low), ticks
    unit = 10.0 ** math.floor(math.log10(most / 5))
    step = next(unit * factor for factor in (1, 2, 5, 10) if unit * factor * 6 >= most)
    ticks = [step * number for number in range(math.ceil(most / step) + 1)]
    return lambda value: start + (end - start) * value / ticks[-1], ticks


def new_series() -> Series:
    return defaultdict(lambda: defaultdict(list))


def scores(results: list[Result]) -> Picture:
    picture = Picture("Transactions a second: tidepool's worst run, and PostgreSQL's best")
    runs = tables.group(result for result in results if not result.is_batch())
    sound = {key: its for key, its in runs.items() if not any(it.failures() for it in its)}
    bars = {key: (max if its[0].is_postgres else min)(its, key=Result.score) for key, its in sound.items()}
    servers = list(dict.fromkeys(server for _, server in bars))
    longest = max([1, *(run.best().tps for run in bars.values())])
    for case in dict.fromkeys(case for case, _ in bars):
        picture.height += 8
        for number, server in enumerate(it for it in servers if (case, it) in bars):
            run, colour = bars[case, server], COLOURS[servers.index(server) % len(COLOURS)]
            words = f"{run.best().tps:,.0f} {server}" + ", p99 over the limit" * (not run.is_in_time(run.best()))
            picture.bar("" if number else case, (WIDTH - 450) * run.best().tps / longest, words, colour)
    return picture


def nodes(results: list[Result]) -> Picture:
    picture, series = Picture("Throughput against nodes: each run, and a line through the worst"), new_series()
    for result in results:
        series[result.case + " on PostgreSQL" * result.is_postgres][result.nodes].append(result.score())
    picture.panel("nodes", "transactions a second", series, min)
    return picture


def load(results: list[Result]) -> Picture:
    picture, series = Picture("The tail against offered load: each run, and a line through the worst"), new_series()
    for result in results:
        if "rate" in result.settings and "p99" in result.best().waits_ms:
            series[result.server][float(result.settings["rate"])].append(result.best().waits_ms["p99"])
    picture.panel("transactions a second offered", "p99, ms", series, max)
    return picture


def timeline(results: list[Result]) -> Picture:
    picture = Picture(results[0].case)
    for key, label in ("tps", "transactions"), ("p99_ms", "p99, ms"):
        series = new_series()
        for result in results:
            for second, figures in enumerate(result.best().timeline, 1):
                series[result.server][second].append(figures[key])
        picture.panel("seconds", label, series, min if key == "tps" else max)
    return picture


KINDS = {kind.__name__: kind for kind in (scores, nodes, load, timeline)}
