-- An increment needs one request: its commit. An ordinary update needs a lock first.
> CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0),
  moves smallint NOT NULL DEFAULT 0, cash numeric(6, 2) DEFAULT 0, status text DEFAULT 'open', rank int DEFAULT 0)
> CREATE INDEX ON accounts (rank)
> INSERT INTO accounts (id, balance) VALUES (1, 100) \requests
INSERT 1
(requests: 1)
> UPDATE accounts SET balance = balance - $1 WHERE id = $2 \bind 30 1 \requests
UPDATE 1
(requests: 1)
> UPDATE accounts SET balance = 5 + balance - 1, moves = moves + 1, cash = cash + 0.25 WHERE id = 1 \requests
UPDATE 1
(requests: 1)
> UPDATE accounts SET balance = balance - $1 WHERE id = 1 AND balance >= $1 AND status = 'open' \bind 74 \requests
UPDATE 1
(requests: 1)
> TABLE accounts
1 | 0 | 1 | 0.25 | open | 0

-- When a guard fails, the statement runs again with a lock, for PostgreSQL's exact answer.
> UPDATE accounts SET balance = balance - 1 WHERE id = 1 \requests
ERROR 23514: new row for relation "accounts" violates check constraint "accounts_balance_check"
(requests: 4, in two runs)
> UPDATE accounts SET balance = balance - 1 WHERE id = 1 AND balance - 1 >= 0 \requests
UPDATE 0
(requests: 5, in two runs)
> UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND status = 'shut' \requests
UPDATE 0
(requests: 5, in two runs)
> UPDATE accounts SET balance = balance + 1 WHERE id = 2 \requests
UPDATE 0
(requests: 5, in two runs)
> UPDATE accounts SET moves = moves + 32767 WHERE id = 1 \requests
ERROR 22003: smallint out of range
(requests: 4, in two runs)
> UPDATE accounts SET cash = cash + 9999.75 WHERE id = 1 \requests
ERROR 22003: numeric field overflow
(requests: 4, in two runs)
> INSERT INTO accounts (id, balance) VALUES (1, 0) \requests
ERROR 23505: duplicate key value violates unique constraint "accounts_pkey"
(requests: 3, in two runs)

-- So are an upsert of a counter, COALESCE, a clamp, a CASE, and RETURNING of what the statement knows.
> CREATE TABLE totals (id int PRIMARY KEY, code text UNIQUE, n numeric(9, 2), hits int, seen date, label text)
> INSERT INTO totals VALUES (1, 'fees', 10, 0, NULL, 'Fees'), (2, 'empty', NULL, NULL, NULL, NULL)
INSERT 2
> INSERT INTO totals (id, n) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = totals.n + excluded.n RETURNING id \bind 1 2.5 \requests
1
INSERT 1
(requests: 1)
> INSERT INTO totals (id, code, n) VALUES (9, 'fees', 1) ON CONFLICT (code) DO UPDATE SET n = totals.n + excluded.n, seen = excluded.seen \requests
INSERT 1
(requests: 2)
> UPDATE totals SET n = COALESCE(n, 0) + 1, hits = COALESCE(hits + 1, 1) WHERE id = 1 \requests
UPDATE 1
(requests: 1)
> UPDATE totals SET n = GREATEST(n - 1, 0), hits = CASE WHEN hits IS NULL THEN 1 ELSE hits + 1 END WHERE id = 1 \requests
UPDATE 1
(requests: 1)
> UPDATE totals SET n = CASE $1 WHEN 'debit' THEN n - $2 ELSE n + $2 END, hits = CASE WHEN $1 = 'debit' THEN hits + 1 ELSE hits END WHERE id = 1 \bind credit 3 \requests
UPDATE 1
(requests: 1)
> UPDATE totals SET n = n + CASE WHEN $1 THEN 1 ELSE -1 END, seen = '2020-02-02' WHERE id = 1 RETURNING id, seen, 'done' \bind true \requests
1 | 2020-02-02 | done
UPDATE 1
(requests: 1)
> UPDATE totals SET n = COALESCE(n, 0) + 1 WHERE id = 2 \requests
UPDATE 1
(requests: 5, in two runs)
> UPDATE totals SET n = n + 1 WHERE id = 1 RETURNING label \requests
Fees
UPDATE 1
(requests: 2)
> TABLE totals
1 | fees | 18.50 | 2 | 2020-02-02 | Fees
2 | empty | 1.00 | NULL | NULL | NULL
> EXPLAIN (COSTS off) INSERT INTO totals (id, n) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = totals.n + 1
: Insert on totals
:   Increment: eligible for escrow
:   ->  Result
> EXPLAIN (COSTS off) UPDATE totals SET n = n + 1 WHERE id = (SELECT rank FROM accounts WHERE id = 1)
: Update on totals
:   Increment: eligible for escrow
:   ->  LockRows
:         ->  Index Scan using totals_pkey on totals
:               Key: = SubPlan 1()
:               Filter: (totals.id = SubPlan 1())
:               SubPlan 1
:                 ->  Index Scan using accounts_pkey on accounts
:                       Key: = 1
:                       Filter: (accounts.id = 1)

-- These are not increments: rounding, a result that is read, an indexed column, not a sum.
> UPDATE accounts SET cash = cash + 0.005 WHERE id = 1 \requests
UPDATE 1
(requests: 2)
> UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance \requests
1
UPDATE 1
(requests: 2)
> UPDATE accounts SET rank = rank + 1 WHERE id = 1 \requests
UPDATE 1
(requests: 2)
> UPDATE accounts SET balance = 10 - balance WHERE id = 1 \requests
UPDATE 1
(requests: 2)

-- Nor is a column under a constraint that guards can't express, though the others still are.
> ALTER TABLE accounts ADD CHECK (cash <= balance)
> UPDATE accounts SET balance = balance + 1 WHERE id = 1 \requests
UPDATE 1
(requests: 2)
> EXPLAIN (COSTS off) UPDATE accounts SET moves = moves + 1 WHERE id = 1
: Update on accounts
:   Increment: eligible for escrow
:   ->  LockRows by Key
:         ->  Index Scan using accounts_pkey on accounts
:               Key: = 1
:               Filter: (accounts.id = 1)
