"""The ways in which a neighbour differs from its twin. None of them reads a hot row.

Each changes a design. They are applied in the order in which they stand here.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace

from .design import ACCOUNTS, CLOSE, OLD_KEYS, OPEN, OPENING_BALANCE, Design, Step, addition

BY_CLIENT = frozenset({"pipeline", "simple", "lazy", "deferred"})
IN_A_BODY = frozenset({"function", "procedure", "do", "lazy-call"})
IN_STEPS = BY_CLIENT | IN_A_BODY
STYLES = IN_STEPS | {"with"}
EXTENDED = STYLES - {"simple", "do"}
RARELY, SOMETIMES = 0.01, 0.05
Change = Callable[[Design], None]


@dataclass(frozen=True)
class Trait:
    change: Change
    claims: frozenset[str]
    """Two traits that claim the same part of a transfer don't go together."""
    styles: frozenset[str]


TRAITS: dict[str, Trait] = {}


def define(name: str, change: Change, claims: str = "", styles: frozenset[str] = STYLES) -> None:
    TRAITS[name] = Trait(change, frozenset(claims.split()), styles)


def trait(claims: str = "", styles: frozenset[str] = STYLES) -> Callable[[Change], Change]:
    def register(change: Change) -> Change:
        define(change.__name__.replace("_", "-"), change, claims, styles)
        return change

    return register


def manner(name: str, claims: str, styles: frozenset[str]) -> None:
    define(name, lambda it: it.manners.add(name), claims, styles)


def setting(name: str, assignment: str, claims: str = "") -> None:
    define(name, lambda it: it.settings.append(f"SET {assignment}"), claims)


def schema(name: str, *statements: str, claims: str = "") -> None:
    define(name, lambda it: it.tables.more.extend(statements), claims)


def rewriting(name: str, step: str, old: str, new: str) -> None:
    define(name, lambda it: it.rewrite(step, old, new), step)


def extra(name: str, sql: str, after: str = "", chance: float = 1, styles: frozenset[str] = IN_STEPS) -> None:
    def change(it: Design) -> None:
        flag = name.replace("-", "_") * (chance < 1)
        it.chances |= {flag: chance} if flag else {}
        it.steps.insert(it.place_of(after) + 1 if after else 0, Step(name, sql, when=flag))

    define(name, change, styles=styles)


def trigger(name: str, event: str, body: str, kind: str = "", each: str = "FOR EACH ROW") -> tuple[str, str]:
    return (
        f"CREATE FUNCTION @{name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NEW; END $$",
        f"CREATE {kind} TRIGGER {name} {event} {each} EXECUTE FUNCTION @{name}()",
    )


# The text and the protocol

manner("unnamed", "text", EXTENDED)
manner("literals", "text", EXTENDED)
manner("comment-last", "comment", STYLES)
manner("comment-first", "comment", STYLES)
manner("no-begin", "frame catches ending", frozenset({"pipeline", "simple"}))
manner("begin-apart", "frame", frozenset({"pipeline", "simple"}))
manner("chained-parts", "fee credit payee record request", frozenset({"with"}))
manner("sync-each", "frame", frozenset({"pipeline"}))

# Hot rows


@trait()
def two_hot(it: Design) -> None:
    it.add_after("fee", addition("second", "totals", "second", "amount"))


@trait("hot-rows")
def three_hot_in_any_order(it: Design) -> None:
    it.add_after("fee", addition("another", "totals", "another", "amount"))
    it.add_after("fee", addition("third", "totals", "third", "one"))
    it.changes.append(lambda _: dict(zip(("hot", "another", "third"), random.sample((1, 3, 4), 3), strict=True)))


@trait()
def rare_second_hot(it: Design) -> None:
    it.chances["is_taxed"] = SOMETIMES
    it.changes.append(lambda _: {"tax": 8})
    it.add_after("fee", replace(addition("tax", "totals", "tax", "one"), when="is_taxed"))


@trait()
def hot_after_the_id(it: Design) -> None:
    it.changes.append(lambda _: {"last": 7})
    it.add_after("record", addition("last", "totals", "last", "amount"))


@trait("hot-rows")
def one_of_two_hot(it: Design) -> None:
    it.changes.append(lambda _: {"hot": random.choice((1, 5))})


@trait("fee")
def sometimes_hot(it: Design) -> None:
    it.chances["has_fee"] = 0.5
    it.put(replace(it.step("fee"), when="has_fee"))


@trait("reads-payer debit")
def hot_payer(it: Design) -> None:
    it.changes.append(lambda _: {"payer": 1})


@trait("payee")
def hot_payee(it: Design) -> None:
    it.changes.append(lambda _: {"payee": ACCOUNTS})


@trait(styles=IN_STEPS)
def hot_twice(it: Design) -> None:
    it.add_after("fee", addition("rebate", "totals", "hot", "-one"))


@trait(styles=IN_STEPS)
def payer_twice(it: Design) -> None:
    it.add_after("record", addition("refund", "accounts", "payer", "one"))


# Spellings of an increment

rewriting("coalesce", "fee", "= balance", "= COALESCE(balance, 0)")
rewriting("two-columns", "fee", " WHERE", ", uses = uses + 1 WHERE")
rewriting("touched-now", "fee", " WHERE", ", touched = now() WHERE")
rewriting("fee-from-tariff", "fee", ":fee", "(SELECT fee FROM @tariffs WHERE id = :fee)")
rewriting("returning-hot-key", "fee", ":hot", ":hot RETURNING id")


@trait("fee")
def upsert(it: Design) -> None:
    sql = "INSERT INTO @totals AS t (id, balance) VALUES (:hot, :fee) ON CONFLICT (id) DO UPDATE SET "
    it.put(replace(it.step("fee"), sql=sql + "balance = t.balance + excluded.balance"))


@trait("fee")
def fee_by_join(it: Design) -> None:
    sql = "UPDATE @totals t SET balance = t.balance + r.fee FROM @tariffs r WHERE r.id = :fee AND t.id = :hot"
    it.put(replace(it.step("fee"), sql=sql))


@trait("fee")
def hot_by_number(it: Design) -> None:
    it.tables.more.append("CREATE UNIQUE INDEX ON @totals (number)")
    it.rewrite("fee", "WHERE id", "WHERE number")


@trait("fee")
def two_hot_in_a_list(it: Design) -> None:
    it.changes.append(lambda _: {"listed": 6})
    it.rewrite("fee", "= :hot", "IN (:hot, :listed)")
    it.put(replace(it.step("fee"), adds=(*it.step("fee").adds, ("totals", "listed", "fee"))))


@trait("debit credit payee reads-payer")
def accounts_in_one_update(it: Design) -> None:
    amounts = "CASE WHEN id = :payer THEN 0::bigint - :debit ELSE :amount END"
    sql = f"UPDATE @accounts SET balance = balance + {amounts} WHERE id IN (:payer, :payee)"
    it.put(Step("debit", sql, it.step("debit").adds + it.steps.pop(it.place_of("credit")).adds))


@trait()
def numeric(it: Design) -> None:
    it.tables.balance = "numeric(20, 2)"


# Ids and times


def id_column(name: str, definition: str, is_ordered: bool) -> None:
    def change(it: Design) -> None:
        it.tables.id = f"{definition} PRIMARY KEY"
        it.has_ordered_ids &= is_ordered

    define(name, change, "id")


id_column("identity", "bigint GENERATED ALWAYS AS IDENTITY", True)
id_column("cached-id", "bigint GENERATED ALWAYS AS IDENTITY (CACHE 100)", False)
id_column("uuid", "uuid DEFAULT gen_random_uuid()", False)
id_column("uuidv7", "uuid DEFAULT uuidv7()", False)
schema("default-now", "ALTER TABLE @transfers ALTER at SET DEFAULT now()", claims="time")
schema("default-clock", "ALTER TABLE @transfers ALTER at SET DEFAULT clock_timestamp()", claims="time")
schema("second-serial", "ALTER TABLE @transfers ADD ordinal bigserial")
ENTRY = "INSERT INTO @entries (transfer, amount) VALUES (:reference, :amount)"
extra("second-id", ENTRY, "record", styles=STYLES)
extra("rare-second-id", ENTRY, "record", RARELY, STYLES)
extra("id-before-too", ENTRY, styles=STYLES)
extra("id-between-too", ENTRY, "debit", styles=STYLES)
extra("two-entries", f"{ENTRY}, (:reference, :fee)", "record", styles=STYLES)
extra("some-entries", "INSERT INTO @entries (amount) SELECT generate_series(1::bigint, :fee)", "record", styles=STYLES)


@trait("id", IN_STEPS)
def currval(it: Design) -> None:
    it.add_after("record", Step("leg", "INSERT INTO @entries (transfer) VALUES (currval('@transfers_id_seq'))"))


@trait("record")
def returning_id(it: Design) -> None:
    it.extend("record", "RETURNING id")


@trait("record id", BY_CLIENT)
def entry_from_returning(it: Design) -> None:
    sql = f"WITH t AS ({it.step('record').sql} RETURNING id) INSERT INTO @entries (transfer) SELECT id FROM t"
    it.put(replace(it.step("record"), sql=sql))


@trait("record")
def record_by_select(it: Design) -> None:
    it.rewrite("record", "VALUES (", "SELECT ")
    it.rewrite("record", ":fee)", "fee FROM @tariffs WHERE id = :fee")


# Keys

schema("unique-reference", "CREATE UNIQUE INDEX ON @transfers (reference)", claims="history")
schema("indexed-history", "CREATE INDEX ON @transfers (payer, id)", "CREATE INDEX ON @transfers (hot, id)")
KEY = "ALTER TABLE @transfers ADD FOREIGN KEY ({}) REFERENCES @{}"
schema("keys-to-accounts", KEY.format("payer", "accounts"), KEY.format("payee", "accounts"), claims="credit")
schema("key-to-hot", KEY.format("hot", "totals"))


@trait("record history")
def record_on_conflict(it: Design) -> None:
    it.tables.more.append("CREATE UNIQUE INDEX ON @transfers (reference)")
    it.extend("record", "ON CONFLICT (reference) DO NOTHING")


def request(it: Design, step: Step, chance: float, is_first: bool) -> None:
    it.chances["is_repeated"] = chance
    it.changes.append(lambda values: {"key": random.randint(1, OLD_KEYS)} if values["is_repeated"] else {})
    it.steps.insert(0 if is_first else len(it.steps), step)


REQUEST = Step("request", "INSERT INTO @requests VALUES (:key)", fails="is_repeated")
ONCE = Step("request", f"{REQUEST.sql} ON CONFLICT DO NOTHING", misses="is_repeated", otherwise="RETURN")
define("idempotency-key", lambda it: request(it, ONCE, 0, True), "request")
define("repeated-keys", lambda it: request(it, ONCE, SOMETIMES, True), "request order")
define("repeated-keys-last", lambda it: request(it, replace(ONCE, otherwise=""), SOMETIMES, False), "request")
define("duplicates-first", lambda it: request(it, REQUEST, SOMETIMES, True), "request")
define("duplicates-last", lambda it: request(it, REQUEST, SOMETIMES, False), "request")

# What else the tables have

TOUCH = "NEW.touched = now();"
schema("touch-trigger", *trigger("touch", "BEFORE UPDATE ON @totals", TOUCH))
schema("touch-trigger-on-accounts", *trigger("touch_account", "BEFORE UPDATE ON @accounts", TOUCH))
schema("idle-trigger", *trigger("idle", "AFTER UPDATE OF number ON @totals", ""))
schema("statement-trigger", *trigger("once", "AFTER UPDATE ON @totals", "", each=""))
schema("audit-trigger", *trigger("audit", "AFTER INSERT ON @transfers", "INSERT INTO @entries (amount) VALUES (1);"))
LATER, CHECK = "INITIALLY DEFERRED FOR EACH ROW", "PERFORM FROM @tariffs WHERE id = 1;"
schema("deferred-trigger", *trigger("later", "AFTER INSERT ON @transfers", CHECK, "CONSTRAINT", LATER))
schema("generated-column", "ALTER TABLE @totals ADD branch bigint GENERATED ALWAYS AS (id / 100) STORED")


@trait("fee order", IN_STEPS)
def fee_by_trigger(it: Design) -> None:
    fee = it.steps.pop(it.place_of("fee"))
    body = "UPDATE @totals SET balance = balance + NEW.amount WHERE id = NEW.hot;"
    it.tables.more += trigger("collect", "AFTER INSERT ON @transfers", body)
    it.put(replace(it.step("record"), adds=fee.adds))


@trait()
def policy(it: Design) -> None:
    for table in "accounts", "totals":
        it.tables.more.append(f"ALTER TABLE @{table} ENABLE ROW LEVEL SECURITY")
        it.tables.more.append(f"CREATE POLICY own ON @{table} USING (id > current_setting('bank.least')::bigint)")
    it.settings += ["SET bank.least = 0", "SET ROLE teller"]


@trait("history")
def partitioned_history(it: Design) -> None:
    it.tables.transfers_end = "PARTITION BY HASH (id)"


@trait("numbers")
def partitioned_accounts(it: Design) -> None:
    it.tables.accounts_end = "PARTITION BY HASH (id)"


# Other statements and settings

PAYER = "SELECT balance FROM @accounts WHERE id = :payer"
extra("set-config", "SELECT set_config('bank.teller', '7', true)")
extra("set-local", "SET LOCAL bank.teller = 7", styles=IN_STEPS)
extra("tariff-first", "SELECT fee FROM @tariffs WHERE id = :fee")
extra("tariff-after-the-fee", "SELECT fee FROM @tariffs WHERE id = :fee", "record")
extra("rare-tariff-after-the-fee", "SELECT fee FROM @tariffs WHERE id = :fee", "record", RARELY)
extra("advisory-lock", "SELECT pg_advisory_xact_lock(:payer)")
extra("notify", "SELECT pg_notify('transfers', 'made')", "record")
extra("payer-read-first", PAYER)
extra("payer-locked-first", f"{PAYER} FOR UPDATE")
extra("payer-read-last", PAYER, "record")
for reader in "advisory-lock", "payer-read-first", "payer-locked-first", "payer-read-last":
    TRAITS[reader] = replace(TRAITS[reader], claims=frozenset({"reads-payer"}))
define("returning-payers-balance", lambda it: it.extend("debit", "RETURNING balance"), "debit")
setting("statement-timeout", "statement_timeout = '30s'")
setting("lock-timeout", "lock_timeout = '30s'")
setting("repeatable-read", "default_transaction_isolation = 'repeatable read'", "isolation")
setting("serializable", "default_transaction_isolation = 'serializable'", "isolation")

# Refusals and misses


def overdraw(it: Design, chance: float) -> None:
    it.chances["is_overdrawn"] = chance
    it.changes.append(lambda values: {"debit": 2 * OPENING_BALANCE} if values["is_overdrawn"] else {})


@trait("debit")
def overdrafts(it: Design) -> None:
    overdraw(it, SOMETIMES)
    it.put(replace(it.step("debit"), fails="is_overdrawn"))


def guard(it: Design, chance: float) -> None:
    overdraw(it, chance)
    it.extend("debit", "AND balance >= :debit")
    it.put(replace(it.step("debit"), misses="is_overdrawn", otherwise="RAISE 'no funds'"))


define("guard", lambda it: guard(it, 0), "debit")
define("failing-guard", lambda it: guard(it, SOMETIMES), "debit")


@trait("credit payee")
def missing_payees(it: Design) -> None:
    it.chances["is_missing"] = SOMETIMES
    it.changes.append(lambda values: {"payee": ACCOUNTS + int(values["payee"])} if values["is_missing"] else {})
    it.put(replace(it.step("credit"), misses="is_missing", otherwise="RAISE 'no such payee'"))


@trait("numbers credit")
def payee_by_number(it: Design) -> None:
    it.tables.more.append("CREATE UNIQUE INDEX ON @accounts (number)")
    it.rewrite("credit", "WHERE id", "WHERE number")


@trait("numbers credit payee")
def missing_numbers(it: Design) -> None:
    payee_by_number(it)
    missing_payees(it)


@trait("ending", BY_CLIENT | {"lazy-call"})
def rollbacks(it: Design) -> None:
    it.chances["rolls_back"] = SOMETIMES


# The order of the statements

define("hot-first", lambda it: it.move("fee", 0), "order", IN_STEPS)
define("id-first", lambda it: it.move("record", 0), "order", IN_STEPS)
define("id-before-the-fee", lambda it: it.move("record", it.place_of("fee")), "order", IN_STEPS)
define("debit-last", lambda it: it.move("debit", len(it.steps)), "order", IN_STEPS)


@trait("debit order", IN_STEPS)
def overdrafts_last(it: Design) -> None:
    overdrafts(it)
    it.move("debit", len(it.steps))


@trait("debit order", IN_STEPS)
def failing_guard_after_the_fee(it: Design) -> None:
    guard(it, SOMETIMES)
    it.move("debit", it.place_of("fee"))


# Savepoints, or in a function handlers


@trait("catches", IN_STEPS)
def all_protected(it: Design) -> None:
    it.steps = [OPEN, *it.steps, CLOSE]


@trait("catches", BY_CLIENT)
def numbered_savepoints(it: Design) -> None:
    all_protected(it)
    it.manners.add("numbered-savepoints")


@trait("catches", IN_STEPS)
def record_protected(it: Design) -> None:
    it.protect("record")


@trait("catches debit", IN_STEPS)
def caught_overdrafts(it: Design) -> None:
    overdrafts(it)
    all_protected(it)


@trait("catches request", IN_STEPS)
def caught_duplicates_first(it: Design) -> None:
    request(it, REQUEST, SOMETIMES, True)
    it.protect("request")


@trait("catches request", IN_STEPS)
def caught_duplicates_last(it: Design) -> None:
    request(it, REQUEST, SOMETIMES, False)
    it.protect("request")


# What happens for a second, after which the rate must come back


def disturbance(name: str) -> None:
    def change(it: Design) -> None:
        it.disturbance = name
        if name == "duplicates":
            request(it, REQUEST, 0, False)

    define(f"after-{name}", change, "disturbance" + " request" * (name == "duplicates"))


for kind in "lock", "readers", "duplicates", "ddl", "pause", "restart":
    disturbance(kind)
