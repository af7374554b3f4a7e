> CREATE TABLE accounts (id bigint PRIMARY KEY, branch int NOT NULL, holder text, balance bigint NOT NULL)
> CREATE TABLE branches (id int PRIMARY KEY, city text)
> CREATE TABLE transfers (id bigint PRIMARY KEY, src bigint NOT NULL, amount bigint NOT NULL)
> CREATE INDEX by_src ON transfers (src, id)
> CREATE INDEX by_holder ON accounts (lower(holder))
> INSERT INTO accounts SELECT i, i % 10, 'Holder ' || i, 100 FROM generate_series(1, 1000) i
INSERT 1000
> INSERT INTO branches SELECT i, 'City ' || i FROM generate_series(0, 9) i
INSERT 10
> INSERT INTO transfers SELECT i, 1 + i % 5, i FROM generate_series(1, 150) i
INSERT 150

-- One row by its primary key takes no snapshot, whether it is read or locked. A row that is locked
-- already is updated with no request at all.
> SELECT balance FROM accounts WHERE id = $1 \bind 7 \requests
100
(requests: 1)
> BEGIN
> SELECT balance FROM accounts WHERE id = $1 FOR UPDATE \bind 7 \requests
100
(requests: 1)
> UPDATE accounts SET balance = $2 WHERE id = $1 \bind 7 100 \requests
UPDATE 1
(requests: 0)
> DELETE FROM accounts WHERE id = 8 \requests
DELETE 1
(requests: 1)
> ROLLBACK

-- Many rows are read, and locked, together.
> SELECT count(*) FROM accounts WHERE id IN (3, 1, 4, 1, 5, 9, 2, 6) \requests
7
(requests: 2)
> SELECT sum(amount) FROM transfers WHERE src = 2 \requests
2205
(requests: 3)
> SELECT count(city) FROM accounts a JOIN branches b ON b.id = branch WHERE a.id <= 300 \requests
300
(requests: 8)
> UPDATE accounts SET balance = 100 WHERE id <= 150 \requests
UPDATE 150
(requests: 7)

-- Indexes give order, in both directions.
> EXPLAIN (COSTS off) SELECT * FROM transfers WHERE src = $1 ORDER BY id DESC LIMIT 10
: Limit
:   ->  Index Scan Backward using by_src on transfers
:         Key: = $1
:         Filter: (transfers.src = $1)
> EXPLAIN (COSTS off) SELECT * FROM transfers WHERE (src, id) > ($1, $2) ORDER BY src, id LIMIT 10
: Limit
:   ->  Index Scan using by_src on transfers
:         Key: >= $1
:         Filter: (transfers.src >= $1) AND ((transfers.src > $1) OR (transfers.id > $2))
> EXPLAIN (COSTS off) SELECT min(src), max(id) FROM transfers
: Aggregate
:   ->  Append
:         ->  Limit
:               ->  Index Scan using by_src on transfers
:                     Filter: NOT((transfers.src IS NULL))
:         ->  Limit
:               ->  Index Scan Backward using transfers_pkey on transfers
:                     Filter: NOT((transfers.id IS NULL))
> EXPLAIN (COSTS off) SELECT * FROM transfers ORDER BY amount LIMIT 10
: Limit
:   ->  Top-N Sort
:         Sort Key: transfers.amount
:         ->  Seq Scan on transfers
> EXPLAIN (COSTS off) SELECT id FROM accounts WHERE lower(holder) LIKE $1
: Index Scan using by_holder on accounts
:   Key: LIKE $1
:   Filter: (lower(accounts.holder) ~~ $1)

-- A join starts from the table that its conditions narrow most, however it is written.
> EXPLAIN (COSTS off) SELECT amount, city FROM branches b, transfers t, accounts a
  WHERE t.src = a.id AND b.id = a.branch AND a.id = $1
: Batched Range Join
:   ->  Batched Lookup Join
:         ->  Index Scan using accounts_pkey on accounts a
:               Key: = $1
:               Filter: (a.id = $1)
:         ->  Index Scan using branches_pkey on branches b
:               Key: = a.branch
:               Filter: (b.id = a.branch)
:   ->  Index Scan using by_src on transfers t
:         Key: = a.id
:         Filter: (t.src = a.id)
> CREATE VIEW statement AS SELECT t.id, src, holder, -amount AS change FROM accounts a LEFT JOIN transfers t ON src = a.id
> EXPLAIN (COSTS off) SELECT * FROM statement WHERE id = $1
: Batched Lookup Join
:   ->  Index Scan using transfers_pkey on transfers t
:         Key: = $1
:         Filter: (statement.id = $1)
:   ->  Index Scan using accounts_pkey on accounts a
:         Key: = statement.src
:         Filter: (statement.src = a.id)
> EXPLAIN (COSTS off) SELECT * FROM branches b WHERE NOT EXISTS (SELECT FROM accounts WHERE branch = b.id)
: Hash Anti Join
:   Hash Cond: (b.id = accounts.branch)
:   ->  Seq Scan on branches b
:   ->  Seq Scan on accounts
> EXPLAIN (COSTS off) SELECT * FROM accounts WHERE id IN (SELECT src FROM transfers ORDER BY id DESC LIMIT 3)
: Index Scan using accounts_pkey on accounts
:   Key: = ANY (SubPlan 1)
:   Filter: SubPlan 1(accounts.id)
:   SubPlan 1
:     ->  Limit
:           ->  Index Scan Backward using transfers_pkey on transfers

-- The owners of the pages do the sums, unless the transaction has written in the range.
> EXPLAIN (ANALYZE, TIMING OFF, COSTS off, SUMMARY off) SELECT branch, sum((id % 7) * balance) FROM accounts WHERE balance > 0 GROUP BY 1
: Aggregate (actual rows=10 loops=1)
:   Group Key: accounts.branch
:   ->  Seq Scan on accounts (aggregated at the pages' owners)
:         Filter: (accounts.balance > 0)
> BEGIN
> UPDATE accounts SET balance = 0 WHERE id = 500
UPDATE 1
> EXPLAIN (ANALYZE, TIMING OFF, COSTS off, SUMMARY off) SELECT sum(balance) FROM accounts
: Aggregate (actual rows=1 loops=1)
:   ->  Seq Scan on accounts (actual rows=1000 loops=1)
> SELECT sum(balance), (SELECT sum(balance) FROM accounts WHERE id < 500) FROM accounts
99900 | 49900
> ROLLBACK

-- An error there comes back as it would from here, and only if its row is reached.
> SELECT sum(1 / (id - 900)) FROM accounts
ERROR 22012: division by zero
> SELECT id FROM accounts WHERE 100 / (900 - id) >= 100 LIMIT 1
899
