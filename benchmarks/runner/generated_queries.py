"""Queries on queries/schema.sql, drawn at random: a filtered table, those that its keys lead to, and an ending."""

from collections.abc import Iterator
from random import Random

# For each table: conditions that few rows meet, and conditions that many do. @ stands for its alias.
NARROW = {
    "customers": ["@.id = :customer", "lower(@.email) = 'c' || :customer || '@example.com'", "@.name LIKE 'Fab%'"],
    "accounts": [
        "@.id IN (:account, :account + 9)",
        "@.customer_id = :customer",
        "@.id BETWEEN :account AND :account + 30",
        "@.status = 'frozen'",
    ],
    "transfers": [
        "@.source = :account",
        "(@.source = :account OR @.target = :account)",
        "@.status = 'pending'",
        "@.reference = md5(:transfer::text)::uuid",
        "@.created_at >= :'day' AND @.created_at < :'day'::timestamptz + interval '1 hour'",
    ],
    "postings": [
        "@.account_id = :account",
        "@.account_id = :account AND @.booked >= :'day'",
        "@.transfer_id BETWEEN :transfer AND :transfer + 20",
    ],
}
WIDE = {
    "customers": ["@.deleted_at IS NULL", "@.country = 'DE'", "@.country IN ('AT', 'CH')"],
    "accounts": ["@.status = 'open'", "@.currency <> 'EUR'", "@.balance > 50000"],
    "transfers": ["@.status = 'settled'", "@.amount > 500", "@.created_at < :'day'", "@.reverses IS NULL"],
    "postings": ["@.kind = 'card'", "@.amount < 0", "@.booked >= :'day'"],
}
# Narrow ones as programs spell them. $1 is an account, $2 a list of accounts, and $3 a list of transfers.
RESPELLED = {
    "customers": [
        "@.id = ANY ($2)",
        "NOT (@.id <> :customer)",
        "@.id IN (SELECT unnest($2))",
        "NOT (@.id < :customer OR @.id > :customer + 20)",
    ],
    "accounts": [
        "@.id = ANY ($2)",
        "@.customer_id = ANY ($2) AND @.id <> ALL ($3)",
        "(@.id, @.currency) IN (SELECT id, 'EUR' FROM unnest($2) id)",
        "($1 IS NULL OR @.id = $1)",
        "@.id IN (VALUES ($1), ($1 + 1), ($1 + 2))",
        "NOT @.id IS DISTINCT FROM $1",
    ],
    "transfers": [
        "@.source = ANY ($2)",
        "$1 IN (@.source, @.target)",
        "(@.source = ANY ($2) OR @.id = ANY ($3))",
        "NOT (@.status <> 'pending')",
        "@.id = ANY ($3) AND @.status NOT IN ('failed', 'pending')",
        "@.source = coalesce($1, @.source)",
    ],
    "postings": [
        "@.account_id = ANY ($2) AND NOT @.booked < :'day'",
        "@.transfer_id = ANY ($3)",
        "(@.account_id, @.booked) >= ($1, :'day') AND @.account_id <= $1 + 1",
        "@.account_id = $1 AND @.kind <> ALL (ARRAY['cash', 'card'])",
    ],
}
BATCHES = [
    "UPDATE accounts SET version = version + 1 WHERE id IN (SELECT {last}.id {body})",
    "DELETE FROM daily_limits WHERE (tenant, account_id) IN (SELECT t0.id % 4, t0.id {body})",
    "INSERT INTO watchlist SELECT DISTINCT t0.id, 'batch' {body} ON CONFLICT DO NOTHING",
]
KEYS = [
    ("customers", "id", "accounts", "customer_id"),
    ("accounts", "id", "transfers", "source"),
    ("accounts", "id", "postings", "account_id"),
    ("transfers", "id", "postings", "transfer_id"),
]
LINKS = KEYS + [(other, theirs, table, own) for table, own, other, theirs in KEYS]
# {key} is a column of the query so far, which equals {column} of {table}.
JOINS = [
    "JOIN {table} @ ON @.{column} = {key} AND {condition}",
    "LEFT JOIN {table} @ ON @.{column} = {key} AND {condition}",
    "JOIN (SELECT * FROM {table} @ WHERE {condition}) @ ON @.{column} = {key}",
    "LEFT JOIN LATERAL (SELECT * FROM {table} @ WHERE @.{column} = {key} AND {condition} ORDER BY 1 LIMIT 2) @ ON true",
]
TESTS = [
    "EXISTS (SELECT FROM {table} @ WHERE @.{column} = {key} AND {condition})",
    "{key} IN (SELECT {column} FROM {table} @ WHERE {condition})",
    "NOT EXISTS (SELECT FROM {table} @ WHERE @.{column} = {key} AND {condition})",
    "(SELECT count(*) FROM {table} @ WHERE @.{column} = {key} AND {condition}) > 1",
]
ENDINGS = [
    "SELECT count(*), max({last}.id) {body}",
    "SELECT t0.id, {last}.id {body} ORDER BY 1 DESC, 2 LIMIT 20",
    "SELECT t0.id, count({last}.id) {body} GROUP BY 1",
    "SELECT DISTINCT {last}.id {body} ORDER BY 1 LIMIT 20",
    "SELECT EXISTS (SELECT {body})",
    "SELECT t0.id, rank() OVER (PARTITION BY t0.id ORDER BY {last}.id) {body}",
]


def generated_queries(seed: int, count: int) -> Iterator[tuple[str, str]]:
    for number in range(seed, seed + count):
        yield f"generated: {number}", draw_query(Random(number), NARROW, ENDINGS) + ";"


def respelled_queries(seed: int, count: int) -> Iterator[tuple[str, str]]:
    for number in range(seed, seed + count):
        yield f"respelled: {number}", bound(draw_query(Random(number), RESPELLED, ENDINGS + BATCHES))


def bound(query: str) -> str:
    """For psql, which is to time only the run."""
    return (
        f"\\timing off\nPREPARE q (bigint, bigint[], bigint[]) AS {query};\n"
        "\\timing on\nEXECUTE q (:account, :'accounts', :'transfers');\n\\timing off\nDEALLOCATE q;"
    )


def draw_query(random: Random, narrow: dict[str, list[str]], endings: list[str]) -> str:
    """One of its tables is narrowed, so that some plan reads few rows."""
    first, others = random.choice(list(narrow)), random.randint(1, 4)
    narrowed = random.randint(0, others)
    joined, sources = [("t0", first)], [f"{first} t0"]
    conditions = [random.choice((WIDE if narrowed else narrow)[first]).replace("@", "t0")]
    for number in range(1, others + 1):
        alias, known = random.choice(joined)
        _, own, table, column = random.choice([link for link in LINKS if link[0] == known])
        form = random.choice([JOINS[0], JOINS[2], *TESTS[:2]] if number == narrowed else JOINS + TESTS)
        condition = random.choice((narrow if number == narrowed else WIDE)[table])
        text = form.format(table=table, column=column, key=f"{alias}.{own}", condition=condition)
        (sources if form in JOINS else conditions).append(text.replace("@", f"t{number}"))
        # Nothing leads back from the rows of a LIMIT.
        if form in JOINS and ("LIMIT" not in form or number > narrowed):
            joined.append((f"t{number}", table))
    body = f"FROM {' '.join(sources)} WHERE {' AND '.join(conditions)}"
    return random.choice(endings).format(last=joined[-1][0], body=body)
