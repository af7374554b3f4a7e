"""A volatile expression in WITHIN GROUP, in an aggregate's ORDER BY, in a window's keys or in a comparison of rows
is computed once for each row.

So the values that are sorted are the ones that are returned or grouped.
"""

from _answers import ask
from harness import main

ROWS = "from generate_series(1, 2000)"
BOOK = (
    "create table fees (amount int); create function charge(int) returns int language sql as "
    "'insert into fees values ($1) returning amount'"
)


def check(sql, wanted):
    ask(BOOK, (sql, [(wanted,)]), may_refuse=True)


def percentile():
    check(
        (
            f"select bool_and(p99 > 0.9) from (select percentile_cont(0.99) within group (order by "
            f"random()) as p99 {ROWS}, generate_series(1, 20) as run group by run) as runs"
        ),
        "t",
    )


def sorted_array():
    check(
        (
            f"select all_of = array(select unnest(all_of) order by 1) from (select array_agg(random() "
            f"order by random()) as all_of {ROWS}) as it"
        ),
        "t",
    )


def distinct():
    check(f"select array_agg(distinct floor(random() * 5) order by floor(random() * 5)) {ROWS}", "{0,1,2,3,4}")


def partitions():
    check(
        (
            f"select count(*) filter (where place = 1) from (select row_number() over (partition by "
            f"floor(random() * 3)) as place {ROWS}) as it"
        ),
        3,
    )


def rows_compared():
    check("select (charge(5), 1) < (9, 0); select sum(amount) from fees", 5)


def control():
    check(
        (
            f"select percentile_cont(0.99) within group (order by drawn) > 0.9 from "
            f"(select random() as drawn {ROWS}) as it"
        ),
        "t",
    )


main(percentile, sorted_array, distinct, partitions, rows_compared, control)
