"""COMMIT gets 23503 if a child was deleted or rewritten before the deferred trigger that mends it was queued.

PostgreSQL queues no unique check for a row whose key was free, and drops the foreign key's check of a row that is
gone or rewritten.
"""

from harness import Cluster, expect, main

LIST = """create table items(id int primary key, pos int unique deferrable initially deferred);
create function renumber() returns trigger language plpgsql as $$ begin
  update items set pos = n from (select id, row_number() over (order by pos, id desc) n from items) s where s.id \
= items.id and pos <> n;
  return null; end $$;
create constraint trigger renumber after insert on items deferrable initially deferred for each row execute \
function renumber()"""
KEYS = """create table parents(id int primary key); create table requests(id int);
create table children(id int primary key, parent int references parents deferrable initially deferred, state text);
create function make() returns trigger language plpgsql as $$ begin insert into parents values (new.id); return \
null; end $$;
create constraint trigger make after insert on requests deferrable initially deferred for each row execute \
function make()"""


def commits(schema, *statements):
    with Cluster(nodes=1) as cluster:
        c = cluster.connect()
        for sql in (schema, "begin", *statements):
            c.ok(sql)
        answer = c.query("commit")[-1]
        expect(not answer.state, f"COMMIT of a valid transaction: {answer}")


def unique():
    commits(LIST, "insert into items values (1, 1)", "insert into items values (2, 1)")


def unique_in_one_statement():
    commits(LIST, "insert into items values (1, 1), (2, 1)")


def child_deleted_before_the_first_trigger():
    commits(
        KEYS,
        "insert into children values (1, 9)",
        "delete from children",
        "insert into requests values (9)",
        "insert into children values (2, 9)",
    )


def child_updated_by_the_triggers_statement():
    commits(
        KEYS,
        "insert into children values (1, 9)",
        (
            "with r as (insert into requests values (9) returning id) update children set "
            "state = 'asked' from r where parent = r.id"
        ),
    )


def control():
    commits(LIST, "insert into items values (1, 1)", "insert into items values (2, 5)")


main(
    unique,
    unique_in_one_statement,
    child_deleted_before_the_first_trigger,
    child_updated_by_the_triggers_statement,
    control,
)
