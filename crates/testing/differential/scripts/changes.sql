CREATE TABLE branch (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text NOT NULL UNIQUE);
CREATE TABLE account (
    id bigint PRIMARY KEY,
    branch integer NOT NULL DEFAULT 1 REFERENCES branch ON DELETE SET DEFAULT,
    balance numeric(12, 2) NOT NULL DEFAULT 0 CHECK (balance >= 0),
    email text,
    closed boolean NOT NULL DEFAULT false
);
CREATE UNIQUE INDEX open_emails ON account (lower(email)) WHERE NOT closed;
CREATE TABLE card (account bigint REFERENCES account ON UPDATE CASCADE ON DELETE NO ACTION, slot integer, UNIQUE (account, slot));

INSERT INTO branch (name) VALUES ('north'), ('south') RETURNING *;
INSERT INTO branch VALUES (7, 'east');
INSERT INTO branch OVERRIDING SYSTEM VALUE VALUES (7, 'east');
UPDATE branch SET id = 9 WHERE id = 7;
INSERT INTO account VALUES (1, DEFAULT, 100, 'A@bank'), (2, 2, 50.555, 'b@bank') RETURNING *;
INSERT INTO account VALUES (1);
INSERT INTO account VALUES (3, 5);
INSERT INTO account VALUES (3, NULL, -1);
INSERT INTO account VALUES (1, 5, -1);
INSERT INTO account VALUES (1, 5);
INSERT INTO account VALUES (3), (3);
INSERT INTO account DEFAULT VALUES;
INSERT INTO account (id, email) VALUES (3, 'a@BANK');
INSERT INTO account (id, email, closed) VALUES (3, 'a@BANK', true);
UPDATE account SET closed = false WHERE id = 3;
INSERT INTO account (id, email) VALUES (4, 'a@bank') ON CONFLICT (lower(email)) WHERE NOT closed DO UPDATE SET balance = account.balance + 1 RETURNING *;
INSERT INTO account (id, email) VALUES (4, 'a@bank') ON CONFLICT (lower(email)) DO NOTHING;
INSERT INTO account (id, email) VALUES (4, 'a@bank') ON CONFLICT (id) DO NOTHING;
INSERT INTO account VALUES (1), (1) ON CONFLICT ON CONSTRAINT account_pkey DO UPDATE SET balance = 0;
INSERT INTO account VALUES (1) ON CONFLICT DO UPDATE SET balance = 0;
INSERT INTO account VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = balance + 1;

INSERT INTO card VALUES (1, 1), (1, NULL), (1, NULL), (NULL, 1), (2, 1);
INSERT INTO card VALUES (1, 1);
UPDATE account SET id = 10 WHERE id = 1;
DELETE FROM account WHERE id = 10;
DELETE FROM branch WHERE id = 2;
DELETE FROM branch WHERE id = 1;
TRUNCATE account;
DROP TABLE account;
SELECT * FROM account LEFT JOIN card ON account = id ORDER BY id, slot;

-- The statement does not see its own changes, and its parts don't see each other's.
INSERT INTO card SELECT account, slot + 1 FROM card WHERE slot IS NOT NULL;
UPDATE account SET balance = balance + (SELECT sum(balance) FROM account) RETURNING id, balance;
WITH debit AS (UPDATE account SET balance = balance - 5 WHERE id = 2 RETURNING balance)
SELECT debit.balance, account.balance FROM debit, account WHERE id = 2;
WITH never_read AS (INSERT INTO account VALUES (20)) SELECT count(*) FROM account;
WITH parent AS (INSERT INTO account VALUES (21) RETURNING id) INSERT INTO card SELECT id, 1 FROM parent;
UPDATE account SET balance = balance + 1 FROM card WHERE account = id;
UPDATE account SET id = id + 100 WHERE id >= 20;
SELECT * FROM account ORDER BY id;
MERGE INTO account USING (VALUES (2, 1), (50, 2)) AS s (id, amount) ON account.id = s.id
WHEN MATCHED THEN UPDATE SET balance = balance + amount WHEN NOT MATCHED THEN INSERT (id, balance) VALUES (s.id, amount);

-- Increments that a client cannot tell from ordinary updates.
UPDATE account SET balance = balance - 1e6 WHERE id = 2;
UPDATE account SET balance = balance - 1e6 WHERE id = 2 AND balance >= 1e6;
UPDATE account SET balance = balance + 1 WHERE id = 999;
UPDATE account SET balance = balance + NULL WHERE id = 2;
UPDATE account SET balance = balance + 'NaN' WHERE id = 3 RETURNING balance;
UPDATE account SET balance = balance + 1 WHERE id = 3;
UPDATE account SET balance = balance - 1e6 WHERE id = 2; UPDATE account SET balance = balance + 1e6 WHERE id = 2;
UPDATE account SET balance = balance + 1e6 WHERE id = 2; UPDATE account SET balance = balance - 1e6 WHERE id = 2;
UPDATE account SET balance = balance + 1 WHERE id = 2; SELECT balance FROM account WHERE id = 2; SELECT 1 / 0;
SELECT id, balance FROM account ORDER BY id;

BEGIN;
UPDATE account SET balance = 1 WHERE id = 2;
SAVEPOINT before_mistake;
UPDATE account SET balance = -1 WHERE id = 2;
SELECT 1;
ROLLBACK TO before_mistake;
SELECT balance FROM account WHERE id = 2;
RELEASE no_such_savepoint;
COMMIT;
BEGIN READ ONLY;
DELETE FROM card;
ROLLBACK;

CREATE TABLE employee (id integer PRIMARY KEY, boss integer REFERENCES employee ON DELETE CASCADE);
INSERT INTO employee VALUES (2, 1), (1, 1), (3, 2);
DELETE FROM employee WHERE id = 2 RETURNING *;
TABLE employee;
CREATE TABLE deferred (id integer PRIMARY KEY, next integer REFERENCES deferred DEFERRABLE INITIALLY DEFERRED);

-- Mistakes.
INSERT INTO account (id, id) VALUES (1, 2);
INSERT INTO account (nothing) VALUES (1);
INSERT INTO account (id) VALUES (1, 2);
INSERT INTO account (id, branch) VALUES (1);
INSERT INTO account (id) VALUES (true);
INSERT INTO account (id) VALUES ('one');
UPDATE account SET nothing = 1;
UPDATE account SET balance = 1, balance = 2;
UPDATE account SET balance = sum(balance);
UPDATE account AS a SET a.balance = 1;
UPDATE account SET (balance, email) = (SELECT 1);
DELETE FROM account RETURNING count(*);
WITH gone AS (DELETE FROM card) SELECT * FROM gone;
