"""Coins move between the partitions of a table, while partitions are added, emptied and dropped. None is ever made or lost."""
from .outcomes import check_outcomes

COINS = 40
KINDS = ['add-shelf', 'drop-shelf', 'move', 'coins']
BOOKS = {'coins': 'select id, moves from coins', 'moves': 'select id, coin from moves', 'shelves': 'select id from shelves'}


def schema(options):
    return f'''create table coins (shelf bigint, id int, moves bigint not null, primary key (shelf, id)) partition by list (shelf);
        create table shelf_0 partition of coins for values in (0);
        create table shelves (id bigint primary key, is_there boolean not null);
        create table moves (id bigint primary key, coin int not null);
        insert into coins select 0, g, 0 from generate_series(1, {COINS}) g'''


def rebuild(client, connection):
    if client.count % 2 == 0:
        with client.operation('add-shelf') as operation:
            shelf = operation['id']
            connection.ok(f'create table shelf_{shelf} partition of coins for values in ({shelf}); insert into shelves values ({shelf}, true)')
    else:
        with client.operation('drop-shelf'):
            for shelf, in connection.ok('select id from shelves where is_there order by id desc offset 2'):
                connection.ok(f'''begin; lock table coins; update coins set shelf = 0 where shelf = {shelf}; drop table shelf_{shelf};
                                  update shelves set is_there = false where id = {shelf}; commit''')


def move(client, connection):
    coin = client.random.randint(1, COINS)
    # The shelf may have been dropped by then.
    with client.operation('move', provokes=['23514']) as operation:
        shelf = connection.one('select coalesce(max(id), 0) from shelves where is_there') if client.random.random() < 0.7 else 0
        operation['moved'] = len(connection.ok(f'''
            with moved as (update coins set shelf = {shelf}, moves = moves + 1 where id = {coin} returning id)
            insert into moves select {operation['id']}, id from moved returning coin'''))


def count(client, connection, kind='coins'):
    with client.operation(kind) as operation:
        operation['row'] = connection.numbers('select count(*), count(distinct id), (sum(moves) - (select count(*) from moves))::bigint from coins')


def is_whole(read): return read['row'] == [COINS, COINS, 0]


def roles(clients): return [(rebuild, 1, 0.5), (move, 2, 0.05), (count, 2, 0.05)]


def check_books(record, books):
    tables = books['tables']
    yield from check_outcomes([it for it in record.all('move') if it.get('moved') != 0], [id for id, _ in tables['moves']], books)
    yield from check_outcomes(record.all('add-shelf'), [id for id, in tables['shelves']], books)
    wanted = [[coin, sum(it == coin for _, it in tables['moves'])] for coin in range(1, COINS + 1)]
    if tables['coins'] != wanted: yield 'Atomic', f"the coins are {tables['coins']}, not {wanted}"


def check_reads(record):
    for read in record.ok('coins'):
        if not is_whole(read): yield 'Consistent', f'{read} saw part of a move'
    for write in record.ok('move'):
        if write['moved'] != 1: yield 'Consistent', f'{write} did not find its coin just once'
