"""For `month-end`: makes TPC-H's data, queries and answers with DuckDB, and compares an answer with its."""

import math
import pathlib
import sys

KEYS = {
    "region": "r_regionkey",
    "nation": "n_nationkey",
    "supplier": "s_suppkey",
    "customer": "c_custkey",
    "part": "p_partkey",
    "partsupp": "ps_partkey, ps_suppkey",
    "orders": "o_orderkey",
    "lineitem": "l_orderkey, l_linenumber",
}


def make(directory, scale):
    import duckdb
    import duckdb_extension_tpch

    directory.mkdir(parents=True)
    database = duckdb.connect()
    extension = next(pathlib.Path(duckdb_extension_tpch.__file__).parent.rglob("tpch.duckdb_extension"))
    database.execute(f"SET enable_progress_bar = false; LOAD '{extension}'; CALL dbgen(sf = {scale})")
    with open(directory / "load.sql", "w") as load:
        for table, definition in database.execute("SELECT table_name, sql FROM duckdb_tables()").fetchall():
            database.execute(f"COPY (FROM {table} ORDER BY {KEYS[table]}) TO '{directory}/{table}.csv' (HEADER false)")
            print(f"{definition.removesuffix(');')}, PRIMARY KEY ({KEYS[table]}));", file=load)
            print(f"\\copy {table} FROM '{directory}/{table}.csv' CSV", file=load)
        print("VACUUM ANALYZE;", file=load)
    for number, query in database.execute("FROM tpch_queries()").fetchall():
        (directory / f"{number}.sql").write_text(query)
        rows = database.execute(query).fetchall()
        lines = ("|".join("" if value is None else str(value) for value in row) for row in rows)
        (directory / f"{number}.answer").write_text("".join(line + "\n" for line in lines))


def is_same(expected, found):
    """DuckDB divides in floating point."""
    try:
        return math.isclose(float(expected), float(found), rel_tol=1e-12)
    except ValueError:
        return expected == found


def check(*paths):
    expected, found = (path.read_text().replace("\n", "|").split("|") for path in paths)
    return len(expected) == len(found) and all(map(is_same, expected, found))


match sys.argv[1:]:
    case ["make", directory, scale]:
        make(pathlib.Path(directory), scale)
    case ["check", expected, found]:
        sys.exit(not check(pathlib.Path(expected), pathlib.Path(found)))
