> CREATE TABLE job (id int PRIMARY KEY, state text, tries int, name text UNIQUE)
> INSERT INTO job SELECT i, 'new', 0 FROM generate_series(1, 3) i
INSERT 3

-- After waiting for a lock, READ COMMITTED works on the newest row, if that still matches.
a> BEGIN
a> UPDATE job SET tries = 10, state = CASE id WHEN 1 THEN 'done' ELSE state END WHERE id <= 2
UPDATE 2
b> UPDATE job SET tries = tries + 1 WHERE state = 'new' RETURNING id, tries
(waits)
a> COMMIT
b: 2 | 11
b: 3 | 1
b: UPDATE 2

-- The same by primary key, and when the row is gone.
a> BEGIN
a> UPDATE job SET state = 'done' WHERE id = 2
UPDATE 1
a> DELETE FROM job WHERE id = 1
DELETE 1
b> UPDATE job SET state = 'taken' WHERE id = 2 AND state = 'new'
(waits)
c> SELECT id FROM job WHERE state = 'done' FOR UPDATE
(waits)
a> COMMIT
b: UPDATE 0
c: (no rows)

-- And in a join, whose condition is checked again too.
a> BEGIN
a> UPDATE job SET tries = 5 WHERE id = 3
UPDATE 1
b> UPDATE job SET state = word FROM (VALUES (1, 'once'), (11, 'often')) v(n, word) WHERE tries = n RETURNING id, state
(waits)
a> COMMIT
b: 2 | often
b: UPDATE 1

-- REPEATABLE READ fails instead, but only over rows that it matches.
b> BEGIN ISOLATION LEVEL REPEATABLE READ
b> SELECT tries FROM job WHERE id = 3
5
a> UPDATE job SET tries = 6 WHERE id = 3
UPDATE 1
b> UPDATE job SET tries = 0 WHERE id = 3 AND state = 'done'
UPDATE 0
b> UPDATE job SET tries = 0 WHERE id = 3
ERROR 40001: could not serialize access due to concurrent update
b> ROLLBACK

-- A queue. LIMIT counts the rows that were locked, and locks no more.
a> BEGIN
a> SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
2
b> UPDATE job SET state = 'taken' WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
3
UPDATE 1
b> SELECT id FROM job WHERE id = 2 FOR SHARE NOWAIT
ERROR 55P03: could not obtain lock on row in relation "job"
a> ROLLBACK

-- FOR KEY SHARE keeps out only changes of a key, and a row that doesn't match stays unlocked.
a> BEGIN
a> SELECT id FROM job WHERE id = 2 FOR KEY SHARE
2
a> SELECT id FROM job WHERE id = 3 AND state = 'none' FOR UPDATE
(no rows)
b> UPDATE job SET tries = 0
UPDATE 2
b> UPDATE job SET name = 'second' WHERE id = 2
(waits)
a> COMMIT
b: UPDATE 1

-- Whoever wants a unique value waits to see what becomes of it.
a> BEGIN
a> DELETE FROM job WHERE id = 2
DELETE 1
a> INSERT INTO job VALUES (4, 'new', 0, 'fourth')
INSERT 1
b> INSERT INTO job VALUES (5, 'new', 0, 'second')
(waits)
c> INSERT INTO job VALUES (6, 'new', 0, 'fourth') ON CONFLICT (name) DO UPDATE SET tries = job.tries + 1 RETURNING id, tries
(waits)
a> COMMIT
b: INSERT 1
c: 4 | 1
c: INSERT 1

> SELECT count(*) FROM job FOR UPDATE
ERROR 0A000: FOR UPDATE or FOR SHARE is not allowed with GROUP BY clause or aggregate functions
> SELECT * FROM job a LEFT JOIN job b USING (id) FOR UPDATE OF b
ERROR 0A000: FOR UPDATE cannot be applied to the nullable side of an outer join

-- MERGE chooses its clause again for a row that has changed, or gone.
a> BEGIN
a> UPDATE job SET state = 'done' WHERE id = 4
UPDATE 1
a> DELETE FROM job WHERE id = 5
DELETE 1
b> MERGE INTO job USING (VALUES (4), (5)) v(id) ON job.id = v.id
  WHEN MATCHED AND state = 'new' THEN UPDATE SET state = 'taken'
  WHEN MATCHED THEN DELETE
  WHEN NOT MATCHED THEN INSERT VALUES (v.id, 'again')
(waits)
a> COMMIT
b: MERGE 2
> SELECT id, state FROM job WHERE id >= 4
5 | again
