"""A procedure that commits after each of its steps. A failure may leave some steps, but only the first ones."""
from collections import defaultdict

from .outcomes import check_outcomes

STEPS = 3
KINDS = ['call']
BOOKS = {'steps': 'select call, step from steps', 'steps_taken': 'select n from steps_taken'}


def schema(options):
    return f'''create table steps (call bigint, step int, primary key (call, step));
        create table steps_taken (id int primary key, n bigint not null);
        insert into steps_taken values (1, 0);
        create procedure take_steps(call_id bigint) language plpgsql as $$ begin
            for step in 1..{STEPS} loop
                update steps_taken set n = n + 1000 where id = 1;
                rollback;
                insert into steps values (call_id, step);
                update steps_taken set n = n + 1 where id = 1;
                commit;
            end loop;
        end $$'''


def call(client, connection):
    with client.operation('call') as operation: connection.ok(f"call take_steps({operation['id']})")


def roles(clients): return [(call, 4, 0.02)]


def check_books(record, books):
    tables, steps = books['tables'], defaultdict(list)
    for id, step in tables['steps']: steps[id].append(step)
    yield from check_outcomes(record.all('call'), [id for id in steps if len(steps[id]) == STEPS], books)
    for operation in record.all('call'):
        taken = steps[operation['id']]
        if taken != list(range(1, len(taken) + 1)): yield 'Atomic', f'{operation} took the steps {taken}'
        # As in PostgreSQL, a conflict concerns only the step that met it. But 57P03 tells a client to send the call elsewhere.
        if taken and operation.get('state') == '57P03': yield 'RetryIsSafe', f'{operation} took the steps {taken}'
    if tables['steps_taken'] != [[len(tables['steps'])]]: yield 'Atomic', f"{len(tables['steps'])} steps count as {tables['steps_taken']}"


def check_reads(record): return ()
