"""`go-back` refuses to return because of a table of the target's own, though the cutover had left that table out of
the way back.

- unlogged_with_a_sequence: the table is UNLOGGED, as the cutover advises ("make them UNLOGGED to leave them out"),
  and has an identity column.
  `go-back --skip-comparison monitor.beats` ends with a bare `db error: ERROR: schema "monitor" does not exist`.
- cutover_of_the_last_release: `69d893fa` (EARLIER) cut over beside a logged table in another schema, and did not
  publish it. After the upgrade no flag leaves it behind,
  and the advice is to publish all tables.

Promise: M6; docs/change-feed.md: "the target may have no table that the source lacks, unless it is UNLOGGED".

Cause (read): `Return::prepare` and `switch` (import/src/way_back/mod.rs) copy every sequence of tidepool, also
those of tables that are left behind.
`coverage::check` lets only an unlogged table be left behind.

Should: it goes back, and PostgreSQL has the payment.
"""

from _earlier import Upgraded
from _postgres import postgres
from _source import SMALL, cut_over, go_back, old
from harness import Cluster, expect, main, same


def check(kind, table):
    with postgres() as source, kind(**SMALL) as cluster:
        source.ok("create table payments (id serial primary key)")
        cluster.connect().ok("create schema monitor; " + table)
        assert cut_over(cluster, "--way-back")[0] == 0
        if kind is Upgraded:
            cluster.upgrade()
        cluster.connect().ok("insert into payments default values")
        flags = ["--skip-comparison", "monitor.beats"] * (
            "--skip-comparison" in cluster.cli("go-back", "--help").stdout
        )
        code, said = go_back(cluster, *flags)
        if expect(code == 0, f"go-back ends with: {said.strip()}"):
            same("payments", old().one("select count(*) from payments"), "1")


def unlogged_with_a_sequence():
    check(Cluster, "create unlogged table monitor.beats (id int generated always as identity primary key)")


def cutover_of_the_last_release():
    check(Upgraded, "create table monitor.beats (id int primary key)")


def control():
    check(Cluster, "create unlogged table monitor.beats (id int primary key)")


main(unlogged_with_a_sequence, cutover_of_the_last_release, control)
