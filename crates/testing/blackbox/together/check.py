"""Judges a record, and shows on doctored copies of it that each check can fail."""

import copy
from collections.abc import Callable, Iterator
from typing import Any

Event = dict[str, Any]

SITES = {"first", "subscriber", "standby", "restored"}
UNSURE = (None, "08007", "57P01")
DOCUMENTED = (*UNSURE, "40001", "40P01", "57P03")


def broken_promises(record: list[Event]) -> Iterator[tuple[str, object]]:
    ends = {it["site"]: it for it in record if it["kind"] == "end"}
    yield from (("Live", site) for site in SITES - ends.keys())
    deeds = set(ends["first"]["deeds"]) if "first" in ends else None
    for event in record:
        match event:
            case {"kind": "transaction", "outcome": "committed"} if deeds and event["number"] not in deeds:
                yield "Durable", event
            case {"kind": "transaction", "outcome": "aborted"} if deeds and event["number"] in deeds:
                yield "RetryIsSafe", event
            case {"kind": "report"} if any(event["flaws"]):
                yield "Atomic", event
            case {"kind": "lookup"} if event["found"] != [event["number"]]:
                yield "Fresh", event
            case {"kind": "probe"} if event["state"] not in ("55P03", *DOCUMENTED):
                yield "KeepsLocks", event
            case {"kind": "decision", "answers": [*earlier, "42704"]} if not set(earlier) & set(UNSURE):
                yield "StaysPrepared", event
            case {"kind": "error"} if event["state"] not in DOCUMENTED:
                yield "KnownErrors", event
            case {"kind": "end"} if event["digests"] != ends["first"]["digests"]:
                yield "SameRows", (event["site"], event["digests"], ends["first"]["digests"])
            case {"kind": "check"} if event["status"]:
                yield "Sound", event


LIES: list[tuple[str, Event, Callable[[Event], object]]] = [
    ("Live", {"kind": "end", "site": "standby"}, lambda it: it.update(kind="")),
    ("Durable", {"outcome": "committed"}, lambda it: it.update(number=-1)),
    ("RetryIsSafe", {"outcome": "committed"}, lambda it: it.update(outcome="aborted")),
    ("Atomic", {"kind": "report"}, lambda it: it.update(flaws=[0, 1, 0])),
    ("Fresh", {"kind": "lookup"}, lambda it: it["found"].clear()),
    ("KeepsLocks", {"kind": "probe"}, lambda it: it.update(state="00000")),
    ("StaysPrepared", {"kind": "decision"}, lambda it: it.update(answers=["57P03", "42704"])),
    ("KnownErrors", {"kind": "lookup"}, lambda it: it.update(kind="error", state="XX000")),
    ("SameRows", {"kind": "end", "site": "subscriber"}, lambda it: it["digests"].reverse()),
    ("Sound", {"kind": "check"}, lambda it: it.update(status=1)),
]


def unnoticed_lies(record: list[Event]) -> Iterator[str]:
    """For a record that breaks no promise."""
    for promise, pattern, doctor in LIES:
        at = next(at for at, event in enumerate(record) if pattern.items() <= event.items())
        lie = copy.deepcopy(record[at])
        doctor(lie)
        if [name for name, _ in broken_promises([*record[:at], lie, *record[at + 1 :]])] != [promise]:
            yield promise
