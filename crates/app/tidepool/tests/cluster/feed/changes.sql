-- Each line must give the same messages as on PostgreSQL.
INSERT INTO accounts VALUES (1, 'Ann', 100), (2, 'O''Hara', 50.5), (12, NULL, 0)
BEGIN; UPDATE accounts SET balance = balance - 7 WHERE id = 1; UPDATE accounts SET balance = balance + 7 WHERE id = 12; INSERT INTO postings VALUES (1, 1, 7); COMMIT
UPDATE accounts SET balance = balance + 0.25, holder = 'Bo' WHERE id = 12
UPDATE accounts SET id = 11 WHERE id = 1
UPDATE accounts SET id = 3 WHERE id = 12
DELETE FROM accounts WHERE id = 11
BEGIN; INSERT INTO accounts VALUES (20); SAVEPOINT s; INSERT INTO accounts VALUES (21); ROLLBACK TO s; COMMIT
BEGIN; INSERT INTO accounts VALUES (22); ROLLBACK
INSERT INTO accounts VALUES (20, 'Cy') ON CONFLICT (id) DO UPDATE SET holder = excluded.holder
INSERT INTO postings VALUES (2, 2, 9)
UPDATE postings SET month = 2 WHERE id = 1
CREATE TABLE postings_3 PARTITION OF postings FOR VALUES IN (3); INSERT INTO postings VALUES (3, 3, 1)
INSERT INTO notes VALUES (1, 'a'), (2, NULL)
UPDATE notes SET n = n + 1 WHERE words IS NULL
DELETE FROM notes WHERE n = 1
INSERT INTO cards VALUES (1, 'x', 'open', '{1,NULL}', '{"a": [1]}', '2027-01-08 12:00+00', '\x00ff', true, 5)
UPDATE cards SET state = 'shut', is_new = false
UPDATE cards SET code = 'y'
DELETE FROM cards
ALTER TABLE accounts ADD COLUMN branch int DEFAULT 7
UPDATE accounts SET balance = balance + 1 WHERE id = 2
ALTER TABLE accounts DROP COLUMN holder; ALTER TABLE accounts RENAME branch TO office; INSERT INTO accounts VALUES (30, 1, 2)
UPDATE accounts SET office = 1 WHERE id = 2; ALTER TABLE accounts ALTER office TYPE text USING 'no. ' || office; UPDATE accounts SET balance = 5 WHERE id = 30
BEGIN; INSERT INTO accounts VALUES (40); DELETE FROM accounts WHERE id = 40; COMMIT
INSERT INTO notes VALUES (5); SELECT pg_logical_emit_message(true, 'outbox', 'sent') IS NULL; INSERT INTO notes VALUES (6)
BEGIN; SELECT pg_logical_emit_message(true, 'outbox', 'lost') = pg_logical_emit_message(false, 'outbox', 'kept'::bytea) AND false; ROLLBACK
INSERT INTO notes VALUES (7); TRUNCATE notes, accounts RESTART IDENTITY; INSERT INTO notes VALUES (8)
TRUNCATE postings_2
TRUNCATE postings CASCADE
CREATE TABLE copied AS SELECT * FROM notes
CREATE TEMP TABLE own AS SELECT 1; CREATE UNLOGGED TABLE scratch AS SELECT 1
ALTER PUBLICATION chosen DROP TABLE accounts
INSERT INTO accounts VALUES (50)
ALTER PUBLICATION chosen ADD TABLE notes
INSERT INTO notes VALUES (9)
DROP TABLE notes
