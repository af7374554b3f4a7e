"""Has DuckDB write TPC-H's data, its queries and their answers: answers.py FOLDER SCALE."""

import sys
from pathlib import Path

import duckdb
import duckdb_extension_tpch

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


def make(folder: Path, scale: float) -> None:
    """load.sql comes last, so that it shows the folder to be complete."""
    folder.mkdir(parents=True, exist_ok=True)
    database, load = duckdb.connect(), []
    extension = next(Path(duckdb_extension_tpch.__file__).parent.rglob("tpch.duckdb_extension"))
    database.execute("SET enable_progress_bar = false")
    database.load_extension(str(extension))
    database.execute(f"CALL dbgen(sf = {scale})")
    for table, definition in database.execute("SELECT table_name, sql FROM duckdb_tables()").fetchall():
        database.sql(f"FROM {table} ORDER BY {KEYS[table]}").write_csv(str(folder / f"{table}.csv"), header=False)
        load += [f"{definition.removesuffix(');')}, PRIMARY KEY ({KEYS[table]}));"]
        load += [f"\\copy {table} FROM '{table}.csv' CSV"]
    for number, query in database.execute("FROM tpch_queries()").fetchall():
        (folder / f"q{number:02}.sql").write_text(query)
        rows = database.execute(query).fetchall()
        lines = ("|".join("" if value is None else str(value) for value in row) for row in rows)
        (folder / f"q{number:02}.answer").write_text("".join(line + "\n" for line in lines))
    (folder / "load.sql").write_text("\n".join([*load, "VACUUM ANALYZE;\n"]))


make(Path(sys.argv[1]), float(sys.argv[2]))
