"""Cases: the tables of cases.toml, as a command line changes them."""

import shlex
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parents[1]
ROOT = HERE.parent


class BenchmarkError(Exception):
    """Why a run can't go on, in words for whoever started it."""


@dataclass(frozen=True)
class Case:
    name: str
    """As it was asked for, such as `payday hot=100`."""
    settings: dict[str, Any]

    def text(self, key: str) -> str:
        return str(self.settings.get(key, ""))

    def number(self, key: str) -> float:
        try:
            return float(self.text(key))
        except ValueError:
            raise BenchmarkError(f"{key} must be a number, not '{self.text(key)}'") from None

    def steps(self, key: str) -> list[str]:
        """A command line gives one step, or several files with commas."""
        value = self.settings.get(key) or []
        if isinstance(value, str):
            return value.split(",") if value.endswith(".sql") else [value]
        return list(value)


def read_catalog() -> dict[str, dict[str, Any]]:
    """Each case's settings, with those that it inherits."""
    tables = tomllib.loads((HERE / "cases.toml").read_text())

    def resolve(name: str) -> dict[str, Any]:
        own = dict(tables[name])
        like = own.pop("like", [])
        inherited: dict[str, Any] = {}
        for parent in [like] if isinstance(like, str) else like:
            inherited |= resolve(parent)
        return inherited | own

    return {name: resolve(name) for name in tables if not name.startswith("_")}


def choose(requests: list[str], shared: str) -> list[Case]:
    """A request is a name and then NAME=VALUE. Each of `shared` goes to the cases that have such a setting."""
    catalog, common = read_catalog(), assignments(shlex.split(shared))
    cases = []
    for request in requests:
        name, *words = shlex.split(request) or [""]
        if name not in catalog:
            raise BenchmarkError(f"there is no case '{name}'; --list shows them")
        settings, own = catalog[name], assignments(words)
        if unknown := own.keys() - settings.keys():
            raise BenchmarkError(f"{name} has no setting {min(unknown)}; it has {', '.join(sorted(settings))}")
        cases += variants(Case(request, settings | {key: common[key] for key in common if key in settings} | own))
    if unused := [key for key in common if all(key not in case.settings for case in cases)]:
        raise BenchmarkError(f"none of these cases has a setting {unused[0]}")
    return cases


def variants(case: Case) -> list[Case]:
    """A case for each value of the setting that `each` names."""
    key = case.text("each")
    if len(values := case.text(key).split(",")) == 1:
        return [case]
    name = shlex.join(word for word in shlex.split(case.name) if not word.startswith(f"{key}="))
    return [Case(f"{name} {key}={value}", case.settings | {key: value}) for value in values]


def assignments(words: list[str]) -> dict[str, str]:
    if wrong := [word for word in words if "=" not in word]:
        raise BenchmarkError(f"a setting is NAME=VALUE, not '{wrong[0]}'")
    return {key.replace("-", "_"): value for key, _, value in (word.partition("=") for word in words)}
