> CREATE TABLE staff (id int PRIMARY KEY, boss int, pay int)
> INSERT INTO staff VALUES (1, NULL, 90), (2, 1, 60), (3, 1, 40), (4, 2, 70), (5, 4, 10)
INSERT 5

> SELECT id, (SELECT pay FROM staff WHERE id = s.boss), ARRAY(SELECT id FROM staff WHERE boss = s.id) FROM staff s
1 | NULL | {2,3}
2 | 90 | {4}
3 | 90 | {}
4 | 60 | {5}
5 | 70 | {}
> SELECT id FROM staff s WHERE EXISTS (SELECT FROM staff WHERE boss = s.id AND pay > s.pay)
2
> SELECT id FROM staff s WHERE NOT EXISTS (SELECT FROM staff WHERE boss = s.id)
3
5
> SELECT (SELECT id FROM staff)
ERROR 21000: more than one row returned by a subquery used as an expression

-- One NULL among the results keeps NOT IN from ever being true.
> SELECT id FROM staff WHERE id NOT IN (SELECT boss FROM staff)
(no rows)
> SELECT id FROM staff WHERE (boss, pay) IN (SELECT boss, max(pay) FROM staff GROUP BY boss)
2
4
5
> SELECT id FROM staff s WHERE pay >= ALL (SELECT pay FROM staff WHERE boss = s.id)
1
3
4
5
> SELECT (1, 90) = (SELECT id, pay FROM staff WHERE boss IS NULL)
t

-- An aggregate belongs to the query whose columns it reads.
> SELECT (SELECT sum(s.pay) + count(*) FROM staff) FROM staff s
275

-- WITH.
> WITH teams AS (SELECT boss, sum(pay) AS cost FROM staff GROUP BY boss)
  SELECT boss FROM teams WHERE cost = (SELECT max(cost) FROM teams)
1
> WITH RECURSIVE chain(id, depth) AS (
    SELECT id, 0 FROM staff WHERE boss IS NULL
    UNION ALL SELECT s.id, depth + 1 FROM chain JOIN staff s ON s.boss = chain.id)
  SELECT * FROM chain ORDER BY id
1 | 0
2 | 1
3 | 1
4 | 2
5 | 3
> SELECT id, (WITH RECURSIVE up AS (SELECT s.boss UNION SELECT staff.boss FROM up JOIN staff ON staff.id = up.boss)
              SELECT count(boss) FROM up) FROM staff s
1 | 0
2 | 1
3 | 1
4 | 2
5 | 3

-- A recursion goes only as far as it is read, and UNION stops it at a cycle.
> WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i * 2 FROM n) SELECT i FROM n LIMIT 3
1
2
4
> WITH RECURSIVE n(i) AS (SELECT 0 UNION SELECT (i + 1) % 3 FROM n) SELECT count(*) FROM n
3
> WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT a.i FROM n a, n b) SELECT i FROM n
ERROR 42P19: recursive reference to query "n" must not appear more than once

-- A CTE that writes runs to its end even if it is not read, and its statement doesn't see the writes.
> WITH gone AS (DELETE FROM staff WHERE pay < 50 RETURNING *),
       hired AS (INSERT INTO staff SELECT id + 10, boss, pay FROM gone)
  SELECT count(*), max(id) FROM staff
5 | 5
> SELECT array_agg(id) FROM staff
{1,2,4,13,15}

-- A row is changed only once, even if its new value needs the CTE that has changed it.
> WITH raised AS (UPDATE staff SET pay = 95 WHERE id = 1 RETURNING pay)
  UPDATE staff SET pay = (SELECT pay + 1 FROM raised) WHERE id <= 2 RETURNING id, pay
2 | 96
UPDATE 1
