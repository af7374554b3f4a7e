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
