"""How a design's transfers are written and sent."""

import random
import re

from .. import wire
from .design import CLOSE, OPEN, ROLLBACK, Course, Design, Step, Values
from .traits import BY_CLIENT, IN_A_BODY

VALUE = re.compile(r"(?<!:):([a-z_]+)")
BEGIN, COMMIT = Step("begin", "BEGIN"), Step("commit", "COMMIT")
INCREMENTS = {"lazy": "lazy", "lazy-call": "lazy", "deferred": "deferred"}
"""The styles that send a statement at a time, and their setting."""
RETRIED = {"40001", "40P01"}
REFUSALS = {"23505", "23514", "P0001"}


def body(design: Design) -> str:
    lines = []
    for step in design.steps:
        sql = re.sub("^SELECT", "PERFORM", step.sql) + " INTO answer" * ("RETURNING" in step.sql) + ";"
        sql += f" IF NOT FOUND THEN {step.otherwise}; END IF;" * bool(step.otherwise)
        if step is OPEN or step is CLOSE:
            sql = "BEGIN" if step is OPEN else "EXCEPTION WHEN check_violation OR unique_violation THEN NULL; END;"
        lines.append(f"IF :{step.when} THEN {sql} END IF;" if step.when else sql)
    return "DECLARE answer text; BEGIN\n" + "\n".join(lines) + "\nEND"


def chained(texts: list[str]) -> list[str]:
    """The parts of a WITH, of which each update, and the record, is made only if the last update was."""
    parts, source = [], ""
    for number, sql in enumerate(texts):
        if sql.startswith("UPDATE"):
            sql += f" AND EXISTS (SELECT FROM {source})" * bool(source) + " RETURNING id" * ("RETURNING" not in sql)
            source = f"part{number}"
        elif sql.startswith("INSERT INTO @transfers"):
            sql = re.sub(r"VALUES \((.*)\)", rf"SELECT \1 FROM {source}", sql)
        parts.append(sql)
    return parts


class Speller:
    """Writes the statements of one design, in a schema of the run's own."""

    def __init__(self, design: Design, schema: str, routine: str) -> None:
        self.design, self.schema, self.routine, self.body = design, schema, routine, body(design)
        self.parameters = list(dict.fromkeys(VALUE.findall(self.body)))
        self.is_simple = design.style in ("simple", "do")
        changes_text = design.manners & {"unnamed", "literals", "comment-first", "comment-last", "numbered-savepoints"}
        self.prepares = not self.is_simple and not changes_text

    def definitions(self) -> list[str]:
        if self.design.style not in IN_A_BODY - {"do"}:
            return []
        parameters = ", ".join(
            f"p_{it} {'boolean' if it in self.design.chances else 'bigint'}" for it in self.parameters
        )
        is_procedure = self.design.style == "procedure"
        head = f"{'PROCEDURE' if is_procedure else 'FUNCTION'} @{self.routine}({parameters})"
        code = VALUE.sub(r"p_\1", self.body)
        return [f"CREATE {head} {'RETURNS void' * (not is_procedure)} LANGUAGE plpgsql AS $$ {code} $$"]

    def settings(self) -> list[str]:
        increments = INCREMENTS.get(self.design.style)
        return self.design.settings + [f"SET tidepool.increments = {increments}"] * bool(increments)

    def course(self, values: Values) -> Course:
        heeds_misses = self.design.style not in ("pipeline", "simple", "with") or "chained-parts" in self.design.manners
        course = self.design.course(values, heeds_misses)
        if values.get("rolls_back"):
            return Course(course.steps, is_refused=course.is_refused)
        return course

    def requests(self, values: Values, course: Course) -> list[list[Step]]:
        """The statements that are sent together. One that fails ends its request."""
        style, steps = self.design.style, course.steps
        if style == "with":
            texts = [step.sql for step in self.design.steps if not step.when or values[step.when]]
            *parts, last = chained(texts) if "chained-parts" in self.design.manners else texts
            steps = [Step(style, f"WITH {', '.join(f'part{n} AS ({it})' for n, it in enumerate(parts))} {last}")]
        elif style == "do":
            steps = [Step(style, f"DO $$ {self.body} $$")]
        elif style in IN_A_BODY:
            arguments = ", ".join(f":{it}" for it in self.parameters)
            steps = [Step(style, f"{'CALL' if style == 'procedure' else 'SELECT'} @{self.routine}({arguments})")]
        if style not in BY_CLIENT and style not in INCREMENTS:
            return [steps]
        end = ROLLBACK if values.get("rolls_back") else COMMIT
        if style in INCREMENTS:
            return [[step] for step in (BEGIN, *steps, ROLLBACK if course.is_refused else end)]
        # A client that sends all at once can't know what will fail, and sends the rest of it again after an error.
        planned = [step for step in self.design.steps if not step.when or values[step.when]]
        if "no-begin" in self.design.manners:
            return [planned]
        requests = [[BEGIN], [*planned, end]] if "begin-apart" in self.design.manners else [[BEGIN, *planned, end]]
        undoing = [place for place, step in enumerate(steps) if step.name == "undo"]
        return requests + [[*steps[place:], end] for place in undoing]

    def text(self, step: Step, values: Values, comment: str) -> tuple[str, list[int | str]]:
        sql, manners, names = step.sql.replace("@", f"{self.schema}."), self.design.manners, []

        def spell(found: re.Match[str]) -> str:
            if self.is_simple or "literals" in manners:
                return str(values[found[1]])
            names.append(found[1])
            return f"${len(names)}"

        sql = VALUE.sub(spell, sql)
        if "numbered-savepoints" in manners:
            sql = sql.replace("attempt", f"attempt_{values['reference']}")
        sql = f"{comment} " * ("comment-first" in manners) + sql + f" {comment}" * ("comment-last" in manners)
        return sql, [values[name] for name in names]


class Client:
    def __init__(self, speller: Speller, connection: wire.Connection) -> None:
        self.speller, self.connection = speller, connection
        self.prepared: dict[str, str] = {}

    async def send(self, values: Values, course: Course) -> wire.Answer:
        """One try. The answer has the error that ended it, if any."""
        comment = f"/*traceparent='00-{random.getrandbits(128):032x}-01'*/"
        requests = self.speller.requests(values, course)
        for place, steps in enumerate(requests):
            answer = await self.ask([self.speller.text(step, values, comment) for step in steps])
            is_caught = answer.state in REFUSALS and any(it[0].name == "undo" for it in requests[place + 1 :][:1])
            if answer.state and not is_caught:
                break
        if answer.is_in_transaction:
            await self.connection.rows(ROLLBACK.sql)
        return answer

    async def ask(self, statements: list[tuple[str, list[int | str]]]) -> wire.Answer:
        if self.speller.is_simple:
            return await self.connection.ask(wire.query("; ".join(sql for sql, _ in statements)))
        if not self.speller.prepares:
            calls = [
                wire.parse("", sql) + wire.bind("", args) + wire.DESCRIBE + wire.EXECUTE for sql, args in statements
            ]
        else:
            if new := {sql: f"s{random.getrandbits(60)}" for sql, _ in statements if sql not in self.prepared}:
                parses = b"".join(wire.parse(name, sql) for sql, name in new.items())
                if (answer := await self.connection.ask(parses + wire.SYNC)).state:
                    return answer
                self.prepared |= new
            calls = [wire.bind(self.prepared[sql], args) + wire.EXECUTE for sql, args in statements]
        if "sync-each" in self.speller.design.manners:
            return await self.connection.ask(wire.SYNC.join(calls) + wire.SYNC, len(calls))
        return await self.connection.ask(b"".join(calls) + wire.SYNC)
