"""A few statements that PostgreSQL turns down are run, and do what they say.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *

SETUP = """
    create table parent(id int primary key, n int); insert into parent values (1, 1);
    create table child(parent int references parent deferrable initially deferred);
    create function adopt() returns trigger language plpgsql as
        $$ begin insert into parent values (new.parent) on conflict do nothing; return null; end $$;
    create constraint trigger z after insert on child deferrable initially deferred for each row execute function adopt();
    create function touch() returns trigger language plpgsql as
        $$ begin update parent set n = n where pg_trigger_depth() = 1; return new; end $$;
    create trigger t before update on parent for each row execute function touch()"""
STATEMENTS = {
    'insert into child values (2)': '23503',
    'update parent set n = 2 where id = 1': '27000',
    'do $$ declare id int := 3; begin insert into parent values (id) on conflict (id) do nothing; end $$': '42702',
    'delete from parent; truncate parent, child': '55006',
}


def are_run():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SETUP)
        same('the errors', [client.query(statement)[-1].state for statement in STATEMENTS], list(STATEMENTS.values()))


main(are_run)
