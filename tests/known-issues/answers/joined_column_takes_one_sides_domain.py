"""A column of USING has a domain only if both sides have it. Otherwise it has the base type, and takes any value of
that."""

from harness import Cluster, main, same

VIEW = """create view entries as select amount from %s;
    create function book() returns trigger language plpgsql as $$ begin insert into corrections values \
(new.amount); return new; end $$;
    create trigger book instead of insert on entries for each row execute function book()"""


def insert_after(definition):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(
            f"create domain positive as int check (value > 0); create table payments (amount positive); "
            f"create table corrections (amount int); {definition}"
        )
        same("the error of an insert of -1", client.query("insert into entries values (-1)")[-1].state, None)


def view():
    insert_after(VIEW % "payments join corrections using (amount)")


def table():
    insert_after("create table entries as select amount from payments left join corrections using (amount)")


def control():
    insert_after(VIEW % "corrections join payments using (amount)")


main(view, table, control)
