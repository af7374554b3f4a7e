"""A named window is one window: all calls over it see the same order, and what is written once in it is computed
once."""

from harness import Cluster, expect, main, same


def agreeing(first, second, rest):
    with Cluster(nodes=1) as cluster:
        sql = (
            f"select count(*) from (select {first} a, {second} b from generate_series(1, 5000) i {rest}) x where a = b"
        )
        same(f"rows of 50 in which {first} = {second}", cluster.connect().one(sql), "50")


def numbered(rest):
    agreeing("row_number() over w", "count(*) over (w rows unbounded preceding)", rest)


def sampled_sum():
    numbered("group by i % 50 window w as (order by sum(i) filter (where random() < 0.5), i % 50)")


def weighted_sum():
    numbered("group by i % 50 window w as (order by sum(i * random()))")


def subquery():
    numbered("where i <= 50 window w as (order by (select random() + 0 * i))")


def control():
    numbered("where i <= 50 window w as (order by random())")


def rank_of_a_shown_column():
    with Cluster(nodes=1) as cluster:
        sample = "sum(i) filter (where random() < 0.5)"
        rows = cluster.connect().ok(
            f"select {sample}, rank() over (order by {sample}) from generate_series(1, "
            f"5000) i group by i % 50 order by 2"
        )
        sums = [int(row[0]) for row in rows]
        expect(sums == sorted(sums), f"the ranks are not those of the sums shown: {sums[:6]}")


main(sampled_sum, rank_of_a_shown_column, weighted_sum, subquery, control)
