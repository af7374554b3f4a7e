> CREATE TABLE branch (id int PRIMARY KEY, city text)
> CREATE TABLE account (id int PRIMARY KEY, branch int, balance int)
> INSERT INTO branch VALUES (1, 'Bath'), (2, 'Hull'), (3, 'York')
INSERT 3
> INSERT INTO account VALUES (10, 1, 100), (11, 1, 0), (12, 2, 50), (13, NULL, 7), (14, 9, 8)
INSERT 5

> SELECT a.id, city FROM account a JOIN branch b ON b.id = a.branch ORDER BY 1
10 | Bath
11 | Bath
12 | Hull
> SELECT a.id, city FROM account a FULL JOIN branch b ON b.id = a.branch ORDER BY 1, 2
10 | Bath
11 | Bath
12 | Hull
13 | NULL
14 | NULL
NULL | York

-- In an outer join, ON decides what matches and WHERE what is shown.
> SELECT city, a.id FROM branch b LEFT JOIN account a ON a.branch = b.id AND balance > 60 ORDER BY 1
Bath | 10
Hull | NULL
York | NULL
> SELECT city, a.id FROM branch b LEFT JOIN account a ON a.branch = b.id WHERE balance > 60
Bath | 10
> SELECT city FROM account a RIGHT JOIN branch b ON a.branch = b.id WHERE a.id IS NULL
York
> SELECT city, a.id FROM branch b LEFT JOIN account a ON a.branch = b.id AND city = 'Hull' ORDER BY 1
Bath | NULL
Hull | 12
York | NULL

-- All of the missing side is NULL: its constants, and its row as a whole.
> SELECT city, found, a FROM branch b
  LEFT JOIN (SELECT branch, true AS found FROM account WHERE balance = 50) a ON a.branch = b.id ORDER BY 1
Bath | NULL | NULL
Hull | t | (2,t)
York | NULL | NULL

-- USING merges the columns, and puts them first.
> SELECT * FROM (VALUES (1, 'l'), (2, 'l')) l(k, v) FULL JOIN (VALUES (2.0, 'r'), (3.0, 'r')) r(k, w) USING (k)
  ORDER BY 1 \describe
k numeric | v text | w text
1 | l | NULL
2 | l | r
3.0 | NULL | r
> SELECT j.* FROM (branch NATURAL JOIN (SELECT branch AS id, balance FROM account) a) j ORDER BY balance
1 | Bath | 0
2 | Hull | 50
1 | Bath | 100

-- LATERAL.
> SELECT city, top.id FROM branch b
  LEFT JOIN LATERAL (SELECT id FROM account WHERE branch = b.id ORDER BY balance DESC LIMIT 1) top ON true ORDER BY 1
Bath | 10
Hull | 12
York | NULL
> SELECT * FROM branch b, (SELECT b.id) s
ERROR 42P01: invalid reference to FROM-clause entry for table "b"
> SELECT * FROM branch b RIGHT JOIN LATERAL (SELECT b.id) s ON true
ERROR 42P10: invalid reference to FROM-clause entry

-- Views.
> CREATE VIEW rich AS SELECT a.id, city, balance * 2 AS doubled FROM account a JOIN branch b ON b.id = branch WHERE balance > 0
> SELECT * FROM rich WHERE doubled < 150
12 | Hull | 100
> UPDATE rich SET city = 'Rye'
ERROR 55000: cannot change view "rich"

-- Set operations.
> SELECT branch FROM account UNION SELECT id FROM branch ORDER BY 1
1
2
3
9
NULL
> SELECT branch FROM account EXCEPT ALL SELECT id FROM branch ORDER BY 1
1
9
NULL
> SELECT branch FROM account INTERSECT SELECT id FROM branch UNION ALL SELECT 1.5 ORDER BY 1 DESC LIMIT 2 \describe
branch numeric
2
1.5
> SELECT 1, 2 UNION SELECT 1
ERROR 42601: each UNION query must have the same number of columns

-- A join through a unique index reads entries, and then rows, for many left rows at once.
> CREATE TABLE card (id int PRIMARY KEY, issuer int, number text)
> CREATE UNIQUE INDEX ON card (number DESC, issuer)
> INSERT INTO card SELECT n, 1, 'c' || n FROM generate_series(1, 100) n
INSERT 100
> SELECT count(*), count(id), sum(id) FROM generate_series(1, 300) n
  LEFT JOIN card ON issuer = 1 AND number = 'c' || nullif(n % 150, 7) \requests
300 | 198 | 10086
(requests: 2)
