> CREATE TABLE account (id int PRIMARY KEY, balance numeric(9, 2) NOT NULL CHECK (balance >= 0), version int, name text UNIQUE)
> CREATE TABLE entry (id serial PRIMARY KEY, account int REFERENCES account ON DELETE CASCADE, amount int)
> INSERT INTO account VALUES (1, 10, 0, 'one'), (2, 20, 0, 'two'), (3, 30, 0, 'three') \requests
INSERT 3
(requests: 1)
> SELECT 1 + $1 \bind 2 \requests
3
(requests: 0)

-- Reads, with the LIMIT that ORMs add.
> SELECT balance, name FROM account WHERE id = $1 \bind 2 \requests
20.00 | two
(requests: 1)
> SELECT balance FROM account WHERE id = $1 AND version = 7 \bind 2
(no rows)
> SELECT balance FROM account WHERE id = $1 \bind NULL \requests
(no rows)
(requests: 0)
> SELECT name FROM account WHERE id = $1 ORDER BY id LIMIT $2 \bind 1 1 \requests
one
(requests: 1)
> SELECT name FROM account WHERE id = $1 LIMIT $2 \bind 1 0 \requests
(no rows)
(requests: 0)
> SELECT name FROM account WHERE id = $1 LIMIT $2 \bind 1 -1
ERROR 2201W: LIMIT must not be negative
> SELECT id, balance FROM account WHERE name = $1 \bind two \requests
2 | 20.00
(requests: 2)
> SELECT balance FROM account WHERE name = 'none' \requests
(no rows)
(requests: 1)
> SELECT 1 / version FROM account WHERE id = 1
ERROR 22012: division by zero

-- An earlier row's error comes before that of making a later one.
> INSERT INTO account VALUES ($1, 1, 0, 'a'), (5, 1 / $2, 0, 'b') \bind 1 0
ERROR 23505: duplicate key value violates unique constraint "account_pkey"
> INSERT INTO account VALUES ($1, 1, 0, 'a'), (5, 1 / $2, 0, 'b') \bind 4 0
ERROR 22012: division by zero
> INSERT INTO entry (account, amount) VALUES (1, 5) RETURNING id, amount * 2 \requests
1 | 10
INSERT 1
(requests: 10)
> INSERT INTO entry (account, amount) VALUES (1, 5), (9, 5)
ERROR 23503: insert or update on table "entry" violates foreign key constraint "entry_account_fkey"
> INSERT INTO account VALUES (4, 1, 0, 'one') ON CONFLICT (name) DO NOTHING RETURNING id \requests
INSERT 0
(requests: 4, in two runs)
> INSERT INTO account VALUES (1, 1, 0, 'new') ON CONFLICT (name) DO NOTHING
ERROR 23505: duplicate key value violates unique constraint "account_pkey"
> INSERT INTO account VALUES (4, 1, 0, 'four') ON CONFLICT DO NOTHING RETURNING id \requests
4
INSERT 1
(requests: 1)

-- Updates and deletions, with their duties.
> UPDATE account SET balance = balance * 2, version = version + 1 WHERE id = 1 AND version = 0 RETURNING * \requests
1 | 20.00 | 1 | one
UPDATE 1
(requests: 2)
> UPDATE account SET balance = balance * -1 WHERE id = 1
ERROR 23514: new row for relation "account" violates check constraint "account_balance_check"
> UPDATE account SET name = 'two' WHERE id = 1
ERROR 23505: duplicate key value violates unique constraint "account_name_key"
> UPDATE account SET id = 7 WHERE id = 1
ERROR 23503: update or delete on table "account" violates foreign key constraint "entry_account_fkey" on table "entry"
> UPDATE account SET id = 7, name = upper(name) WHERE name = 'four' RETURNING * \requests
7 | 1.00 | 0 | FOUR
UPDATE 1
(requests: 9)
> UPDATE account SET version = 1 WHERE name = 'four' \requests
UPDATE 0
(requests: 3)
> DELETE FROM account WHERE id = 1 RETURNING name
one
DELETE 1
> SELECT count(*) FROM entry
0

-- A row that does not match is neither waited for nor kept.
a> BEGIN
a> SELECT version FROM account WHERE id = 2 FOR UPDATE \requests
0
(requests: 1)
a> UPDATE account SET version = 1 WHERE id = 3 AND version = 5
UPDATE 0
b> UPDATE account SET balance = 1 WHERE id = 2 AND version * 2 = 10
UPDATE 0
b> UPDATE account SET balance = 1 WHERE id = 3
UPDATE 1
b> UPDATE account SET balance = balance * 2 WHERE id = 2 AND version * 2 = 0 RETURNING balance
(waits)
a> UPDATE account SET balance = 4 WHERE id = 2
UPDATE 1
a> COMMIT
b: 8.00
b: UPDATE 1

-- A row that comes or goes during the statement takes a snapshot.
a> BEGIN
a> INSERT INTO account VALUES (8, 8, 0, 'eight')
INSERT 1
a> DELETE FROM account WHERE id = 2
DELETE 1
b> UPDATE account SET version = 9 WHERE id = 8 \requests
UPDATE 0
(requests: 3)
b> UPDATE account SET version = 9 WHERE id = 2
(waits)
c> INSERT INTO account VALUES (8, 0, 0, 'other') ON CONFLICT DO NOTHING
(waits)
a> COMMIT
b: UPDATE 0
c: INSERT 0

-- Above READ COMMITTED.
b> BEGIN ISOLATION LEVEL REPEATABLE READ
b> SELECT version FROM account WHERE id = 3
0
a> UPDATE account SET version = 6 WHERE id = 3
UPDATE 1
b> SELECT version FROM account WHERE id = 3
0
b> UPDATE account SET version = 1 WHERE name = 'eight'
UPDATE 1
b> DELETE FROM account WHERE id = 3 AND version = 6
DELETE 0
b> DELETE FROM account WHERE id = 3
ERROR 40001: could not serialize access due to concurrent update
b> ROLLBACK

-- An update copies the columns that stay, in rows from before and after a change of the table.
> CREATE TABLE wide (id int PRIMARY KEY, gone text, low int, high int NOT NULL, note text, CHECK (low < high))
> INSERT INTO wide VALUES (1, 'x', 1, 5, repeat('n', 200)), (2, 'y', NULL, 5, NULL)
INSERT 2
> ALTER TABLE wide DROP gone
> UPDATE wide SET high = high * 100000 WHERE id = 1 RETURNING low, length(note)
1 | 200
UPDATE 1
> UPDATE wide SET high = 1 WHERE id = 2 RETURNING *
2 | NULL | 1 | NULL
UPDATE 1
> UPDATE wide SET high = 1 WHERE id = 1
ERROR 23514: new row for relation "wide" violates check constraint "wide_check"
> UPDATE wide SET high = low WHERE id = 2
ERROR 23502: null value in column "high" of relation "wide" violates not-null constraint
> ALTER TABLE wide ADD since int DEFAULT 7, ADD tags int[]
> UPDATE wide SET low = 0 WHERE id = 1
UPDATE 1
> UPDATE wide SET note = 'short', low = high / 2 WHERE id = 1
UPDATE 1
> UPDATE wide SET tags = ARRAY[since] WHERE id = 1
UPDATE 1
> SELECT * FROM wide ORDER BY id
1 | 250000 | 500000 | short | 7 | {7}
2 | NULL | 1 | NULL | 7 | NULL
