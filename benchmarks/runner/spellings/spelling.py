"""Spellings by name, such as `function+two-hot+overdrafts`, or `pipeline/lazy+upsert` for two on the same rows."""

import random
from collections.abc import Iterator
from itertools import combinations

from ..cases import BenchmarkError
from .design import Design, Tables
from .traits import STYLES, TRAITS

SHARE_OF_MIXES = 0.1
TWIN_STYLES = {"lazy": "lazy", "lazy-call": "lazy", "deferred": "deferred"}
"""Those that are sent whole have the pipeline for their twin."""


def objection(style: str, traits: set[str]) -> str:
    if style not in STYLES:
        return f"there is no style '{style}'; --list shows them"
    for name in sorted(traits):
        if name not in TRAITS:
            return f"there is no trait '{name}'; --list shows them"
        if style not in TRAITS[name].styles:
            return f"{name} does not go with {style}"
    clashes = (pair for pair in combinations(sorted(traits), 2) if TRAITS[pair[0]].claims & TRAITS[pair[1]].claims)
    return next((f"{one} does not go with {other}" for one, other in clashes), "")


def design(style: str, traits: set[str]) -> Design:
    if reason := objection(style, traits):
        raise BenchmarkError(reason)
    # The parts of a WITH have no order, and a deferred increment is no lock.
    made = Design(style, has_ordered_ids=style not in ("with", "deferred"))
    for name, trait in TRAITS.items():
        if name in traits:
            trait.change(made)
    return made


def designs(spelling: str) -> list[Design]:
    """The parts of a mix share their tables, and so the traits that change those."""
    parts = [(style, set(traits)) for style, *traits in (part.split("+") for part in spelling.split("/"))]
    shared = {name for style, traits in parts for name in traits if design(style, {name}).tables != Tables()}
    return [design(style, traits | shared) for style, traits in parts]


def twin_of(spelling: str) -> str:
    styles = [TWIN_STYLES.get(part.partition("+")[0], "pipeline") for part in spelling.split("/")]
    return styles[0] if len(set(styles)) == 1 else "/".join(styles)


def with_each_trait(style: str) -> list[str]:
    return [f"{style}+{name}" for name, trait in TRAITS.items() if style in trait.styles]


def drawn(seed: int) -> Iterator[str]:
    """The same for the same seed and traits."""
    dice = random.Random(seed)

    def part() -> str:
        style = dice.choice([*sorted(STYLES), "pipeline", "pipeline", "function", "lazy"])
        return "+".join([style, *dice.sample(list(TRAITS), dice.randint(1, 3))])

    while True:
        spelling = "/".join(part() for _ in range(1 + (dice.random() < SHARE_OF_MIXES)))
        try:
            designs(spelling)
        except BenchmarkError:
            continue
        yield spelling
