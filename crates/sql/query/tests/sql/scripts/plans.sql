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

-- Keys from a join or a WITH query are locked without a snapshot or a read.
> BEGIN
> UPDATE accounts SET balance = balance + gain FROM (VALUES (12, 1), (11, -1)) v (a, gain) WHERE id = a \requests
UPDATE 2
(requests: 1)
> WITH l AS (SELECT id FROM accounts WHERE id IN (13, 14) ORDER BY id FOR UPDATE) UPDATE accounts a SET balance = 1 FROM l WHERE a.id = l.id \requests
UPDATE 2
(requests: 1)
> WITH d AS (UPDATE accounts SET balance = 1 WHERE id = 15 RETURNING id) UPDATE accounts SET balance = 2 WHERE id = 16 AND EXISTS (SELECT FROM d) \requests
UPDATE 1
(requests: 2)
> ROLLBACK

-- The unique keys of an upsert or a deletion are locked together.
> CREATE TABLE coupons (id int PRIMARY KEY, code int UNIQUE, uses int)
> INSERT INTO coupons SELECT id, id, 0 FROM accounts WHERE id <= 30 ON CONFLICT DO NOTHING \requests
INSERT 30
(requests: 5)
> INSERT INTO coupons SELECT id, id, 0 FROM accounts WHERE id <= 30 ON CONFLICT (id) DO UPDATE SET uses = 1 \requests
INSERT 30
(requests: 4)
> DELETE FROM coupons \requests
DELETE 30
(requests: 5)
> DROP TABLE coupons

-- Many rows are read, and locked, together.
> SELECT count(*) FROM accounts WHERE id IN (3, 1, 4, 1, 5, 9, 2, 6) \requests
7
(requests: 1)
> SELECT sum(amount) FROM transfers WHERE src = 2 \requests
2205
(requests: 2)
> SELECT count(city) FROM accounts a JOIN branches b ON b.id = branch WHERE a.id <= 300 \requests
300
(requests: 4)
> UPDATE accounts SET balance = 100 WHERE id <= 150 \requests
UPDATE 150
(requests: 5)

-- Indexes give order, in both directions.
> EXPLAIN (COSTS off) SELECT * FROM transfers WHERE src = $1 ORDER BY id DESC LIMIT 10
: Limit
:   ->  Index Scan Backward using by_src on transfers
:         Key: = $1
:         Filter: (transfers.src = $1)
> EXPLAIN (COSTS off) SELECT * FROM transfers WHERE (src, id) > ($1, $2) ORDER BY src, id LIMIT 10
: Limit
:   ->  Index Scan using by_src on transfers
:         Key: (> $1) OR (= $1, > $2)
:         Filter: (transfers.src >= $1) AND ((transfers.src > $1) OR ((transfers.src = $1) AND (transfers.id > $2)))
> EXPLAIN (COSTS off) SELECT min(src), max(id) FROM transfers
: Aggregate
:   ->  Append
:         ->  Limit
:               ->  Index Only Scan using by_src on transfers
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
: Nested Loop Join
:   ->  Batched Lookup Join
:         ->  Index Scan using accounts_pkey on accounts a
:               Key: = $1
:               Filter: (a.id = $1)
:         ->  Index Scan using branches_pkey on branches b
:               Key: = a.branch
:               Filter: (b.id = a.branch)
:   ->  Index Scan using by_src on transfers t
:         Key: = $1
:         Filter: (t.src = $1)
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
-- An EXISTS that few rows meet starts from those, and an equality reaches both sides of a join.
> EXPLAIN (COSTS off) SELECT * FROM accounts a WHERE EXISTS (SELECT FROM transfers WHERE src = a.id AND id IN (1, 2, 6))
: Batched Lookup Join
:   ->  Aggregate
:         Group Key: transfers.src
:         ->  Index Scan using transfers_pkey on transfers
:               Key: = ANY ('{1,2,6}')
:   ->  Index Scan using accounts_pkey on accounts a
:         Key: = transfers.src
:         Filter: (a.id = transfers.src)
> SELECT id FROM accounts a WHERE EXISTS (SELECT FROM transfers WHERE src = a.id AND id IN (1, 2, 6)) ORDER BY id
2
3
> EXPLAIN (COSTS off) SELECT t.id FROM accounts a JOIN transfers t ON t.src = a.id WHERE a.id = 3 ORDER BY t.id DESC LIMIT 2
: Limit
:   ->  Hash Join
:         ->  Index Only Scan Backward using by_src on transfers t
:               Key: = 3
:               Filter: (t.src = 3)
:         ->  Index Scan using accounts_pkey on accounts a
:               Key: = 3
:               Filter: (a.id = 3)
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

-- Every column of a key is used, for a list of rows, an OR and a comparison of rows.
> CREATE TABLE lines (shop int, till int, receipt int, item int NOT NULL, note text, PRIMARY KEY (shop, till, receipt))
> CREATE INDEX by_item ON lines (shop, till, item)
> INSERT INTO lines SELECT i % 2, i / 2 % 3, i / 6, i / 6 % 500, 'n' || i FROM generate_series(0, 5999) i
INSERT 6000
> EXPLAIN (COSTS off) SELECT note FROM lines WHERE (shop, till, receipt) IN (($1, $2, $3), (1, 2, 3))
: Index Scan using lines_pkey on lines
:   Key: (= $1, = $2, = $3) OR (= 1, = 2, = 3)
> SELECT note FROM lines WHERE (shop, till, receipt) IN ((1, 2, 3), (0, 0, 7), (1, 2, 3), (1, NULL, 4)) \requests
n42
n23
(requests: 1)
> SELECT note FROM lines WHERE (shop, till, receipt) IN (SELECT 1, n, n + 1 FROM generate_series(0, 3) n) \requests
n7
n15
n23
(requests: 1)
> EXPLAIN (COSTS off) SELECT note FROM lines WHERE (shop, till, receipt) > ($1, $2, $3) ORDER BY shop, till, receipt LIMIT 3
: Limit
:   ->  Index Scan using lines_pkey on lines
:         Key: (> $1) OR (= $1, > $2) OR (= $1, = $2, > $3)
:         Filter: (lines.shop >= $1) AND ((lines.shop > $1) OR ((lines.shop = $1) AND ((lines.till > $2) OR ((lines.till = $2) AND (lines.receipt > $3)))))
> SELECT shop, till, receipt FROM lines WHERE (shop, till, receipt) > (0, 2, 998) ORDER BY shop, till, receipt LIMIT 3
0 | 2 | 999
1 | 0 | 0
1 | 0 | 1
> SELECT shop, till, receipt FROM lines WHERE (shop, till, receipt) <= (1, 0, 1) ORDER BY shop DESC, till DESC, receipt DESC LIMIT 3
1 | 0 | 1
1 | 0 | 0
0 | 2 | 999
> SELECT receipt FROM lines WHERE shop = 1 AND till = 1 AND (receipt BETWEEN 3 AND 5 OR receipt BETWEEN 4 AND 6 OR receipt > 998) \requests
3
4
5
6
999
(requests: 2)

-- An index that matches more beats a prefix of the primary key. If it has the columns, rows are not read.
> EXPLAIN (COSTS off) SELECT note FROM lines WHERE shop = $1 AND till = $2 AND item = $3
: Index Scan using by_item on lines
:   Key: = $1, = $2, = $3
:   Filter: (lines.shop = $1) AND (lines.till = $2) AND (lines.item = $3)
> SELECT receipt, item FROM lines WHERE shop = 1 AND till = 2 AND item = 7 \requests
7 | 7
507 | 7
(requests: 1)

-- The tables' sizes choose the join: keys for a few rows, and a hash table for all of them.
> EXPLAIN (COSTS off) SELECT note, holder FROM lines JOIN accounts ON id = item WHERE shop = $1 AND till = $2 AND item < 3
: Batched Lookup Join
:   ->  Index Scan using by_item on lines
:         Key: = $1, = $2, < 3
:         Filter: (lines.shop = $1) AND (lines.till = $2) AND (lines.item < 3)
:   ->  Index Scan using accounts_pkey on accounts
:         Key: = lines.item
:         Filter: (accounts.id = lines.item)
> EXPLAIN (COSTS off) SELECT note, holder FROM lines JOIN accounts ON id = item
: Hash Join
:   Hash Cond: (lines.item = accounts.id)
:   ->  Seq Scan on lines
:   ->  Seq Scan on accounts
> EXPLAIN (COSTS off) SELECT note, holder FROM lines JOIN accounts ON id = item ORDER BY shop, till, receipt LIMIT 10
: Limit
:   ->  Batched Lookup Join
:         ->  Seq Scan on lines
:         ->  Index Scan using accounts_pkey on accounts
:               Key: = lines.item
:               Filter: (accounts.id = lines.item)

-- A correlated subquery is started for many rows at once. Here that is one request for all their keys.
> SELECT sum((SELECT length(city) FROM branches b WHERE b.id = branch)) FROM accounts WHERE id <= 50 \requests
300
(requests: 2)
> SELECT count(*) FROM accounts a WHERE id <= 50 AND (SELECT max(amount) FROM transfers t WHERE t.id = a.id) > 40 \requests
10
(requests: 2)
> SELECT a.id, t.id FROM accounts a, LATERAL (SELECT id FROM transfers WHERE src = a.id ORDER BY id DESC LIMIT 2) t WHERE a.id IN (1, 2, 9)
1 | 150
1 | 145
2 | 146
2 | 141
> SELECT id, CASE WHEN id > 1 THEN (SELECT city FROM branches b WHERE b.id = 8 / (a.id - 1)) END FROM accounts a WHERE id <= 3
1 | NULL
2 | City 8
3 | City 4

-- With no index to go by, a subquery that runs again and again reads its table into a hash table.
> SELECT sum((SELECT count(*) FROM lines WHERE item = a.id AND shop = 1 AND receipt > a.branch)) FROM accounts a \requests
2967
(requests: 65)
> SELECT sum((SELECT count(*) FROM transfers WHERE amount = a.id AND src > a.branch)) FROM accounts a \requests
75
(requests: 15)
> SELECT a.id, (SELECT min(id) FROM transfers WHERE amount = nullif(a.id, 6)) FROM accounts a WHERE id <= 7
1 | 1
2 | 2
3 | 3
4 | 4
5 | 5
6 | NULL
7 | 7

-- A list of keys is locked with one request, and what does not match is let go with another.
> BEGIN
> SELECT id FROM accounts WHERE id IN (21, 22, 23) FOR UPDATE \requests
21
22
23
(requests: 1)
> UPDATE accounts SET holder = 'x' WHERE id IN (31, 32, 33, 5000) AND branch <> 2 \requests
UPDATE 2
(requests: 2)
b> BEGIN
b> SELECT id FROM accounts WHERE id IN (32, 34) FOR UPDATE NOWAIT
32
34
-- If one is busy, the wait is an ordinary one, and holds no later key.
b> UPDATE accounts SET holder = holder || 'y' WHERE id IN (33, 35) RETURNING id, holder
(waits)
> SELECT id FROM accounts WHERE id = 35 FOR UPDATE NOWAIT
35
> COMMIT
b: 33 | xy
b: 35 | Holder 35y
b: UPDATE 2
b> ROLLBACK

-- A subquery is run once for each outer value, and an OR over two tables narrows each of them.
> SELECT sum((SELECT count(*) FROM transfers WHERE amount % 10 > a.branch)) FROM accounts a \requests
67500
(requests: 15)
> EXPLAIN (COSTS off) SELECT holder FROM accounts a JOIN branches b ON b.id = branch
  WHERE a.id = $1 AND city = $2 OR a.id = $3 AND city = $4
: Batched Lookup Join
:   ->  Index Scan using accounts_pkey on accounts a
:         Key: (= $1) OR (= $3)
:   ->  Index Scan using branches_pkey on branches b
:         Key: = a.branch
:         Filter: ((b.city = $2) OR (b.city = $4)) AND (b.id = a.branch) AND (((a.id = $1) AND (b.city = $2)) OR ((a.id = $3) AND (b.city = $4)))
