"""An ordered-set aggregate sorts a row's fields by their collations, also if one comes from a volatile function, as
all do by default."""

from harness import Cluster, main, same


def first(aggregate, volatility=""):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(f"""create table people (id int, name text); insert into people values (1, 'adam'), (2, \
'Bert'), (3, 'Zoe');
            create function tidy(name text) returns text {volatility} language plpgsql as $$ begin return \
trim(name); end $$""")
        same(
            aggregate,
            client.one(f'select {aggregate} within group (order by (tidy(name) collate "en-x-icu", id)) from people'),
            "(adam,1)",
        )


def percentile():
    first("percentile_disc(0)")


def mode():
    first("mode()")


def control():
    first("percentile_disc(0)", "immutable")


main(percentile, mode, control)
