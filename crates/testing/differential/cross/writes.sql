== insert
INSERT INTO t SELECT id, account, amount, note FROM source;

== insert of values | -wide
INSERT INTO t VALUES {values};

== insert into an empty table | empty
INSERT INTO t SELECT id, account, amount, note FROM source ORDER BY i * 7919::bigint % 10007, i RETURNING id, amount;

== insert of its own rows | reads
INSERT INTO t SELECT id - 1, account, amount + 1, note FROM t ORDER BY id;

== insert that repeats a key
INSERT INTO t SELECT CASE i WHEN {rows} THEN 1 ELSE id END, account, amount, note FROM source;

== insert of a bad last row
INSERT INTO t SELECT id, CASE i WHEN {rows} THEN -1 ELSE account END, CASE i WHEN {rows} THEN -1 ELSE amount END, note FROM source;

== insert that skips conflicts | +keyed gaps upsert
INSERT INTO t SELECT i - i % 3 / 2, account, amount, note FROM source ON CONFLICT DO NOTHING RETURNING id;

== upsert | +keyed gaps upsert
INSERT INTO t SELECT i, account, amount, note FROM source
ON CONFLICT (id) DO UPDATE SET amount = t.amount + excluded.amount WHERE t.account % 5 > 0;

== upsert of one row twice | +keyed gaps upsert
INSERT INTO t SELECT CASE i WHEN {rows} THEN 2 ELSE i END, 1, amount, note FROM source ON CONFLICT (id) DO UPDATE SET amount = 7;

== copy | copy load
COPY t (id, account, amount, note) FROM STDIN;

== copy into an empty table | copy load empty
COPY t (id, account, amount, note) FROM STDIN;

== copy after a truncate | copy load truncate -ddl
BEGIN; TRUNCATE t CASCADE; COPY t (id, account, amount, note) FROM STDIN; SELECT count(*), sum(amount) FROM t; COMMIT;

== copy that meets a key | copy load -ddl
BEGIN; INSERT INTO t VALUES (2 * {rows} - 1, 1, 1, ''); COPY t (id, account, amount, note) FROM STDIN; COMMIT;

== copy beside a cursor | copy load -ddl
BEGIN; DECLARE old CURSOR FOR SELECT count(*) FROM t; COPY t (id, account, amount, note) FROM STDIN; FETCH old; COMMIT;

== increment
UPDATE t SET amount = amount + 1;

== increment of listed keys | -wide
UPDATE t SET amount = amount + 1 WHERE id IN ({keys});

== increments in a loop | loop +keyed -ddl
DO 'BEGIN FOR i IN 1..{rows} LOOP UPDATE t SET amount = amount + 1 WHERE id = CASE WHEN i < 300 THEN 2 ELSE 2 * i END; END LOOP; END';

== update that returns
UPDATE t SET account = {rows} + 1 - account, note = upper(note) RETURNING id, account, md5(note);

== update of a column list
UPDATE t SET (amount, note) = (SELECT rate, label FROM rates WHERE rates.id = t.account % 10) WHERE id + 0 > 0;

== update by a join
UPDATE t SET amount = amount * rate FROM rates WHERE rates.id = t.account % 10;

== update of keys | moves
UPDATE t SET id = -id;

== update that reads its table | +keyed reads
UPDATE t SET amount = 1 + coalesce((SELECT amount FROM t before WHERE before.id = t.id - 2), 0);

== update that fails at its last row
UPDATE t SET amount = 1 + 1000 / (2 * {rows} - id);

== update of rows that were locked | -ddl
BEGIN; SELECT count(*) FROM (SELECT FROM t FOR SHARE) it; UPDATE t SET amount = 5 WHERE id IN (SELECT id FROM t FOR UPDATE); COMMIT;

== delete
DELETE FROM t;

== delete by a join
DELETE FROM t USING rates WHERE rates.id = t.account % 10 RETURNING t.id, rate;

== move to another table
WITH gone AS (DELETE FROM t RETURNING id, amount) INSERT INTO log SELECT 'moved', id, amount FROM gone;

== merge | merge gaps
MERGE INTO t USING source ON t.id = source.i
WHEN MATCHED AND t.account % 3 = 0 THEN DELETE
WHEN MATCHED THEN UPDATE SET amount = t.amount + source.amount
WHEN NOT MATCHED THEN INSERT VALUES (i, source.account, source.amount, source.note);

== writes around a savepoint | -ddl
BEGIN; UPDATE t SET amount = amount * 2; SAVEPOINT half; UPDATE t SET amount = 9, note = 'undone'; ROLLBACK TO half;
INSERT INTO t SELECT id, account, amount, note FROM source; UPDATE t SET amount = amount + id % 2;
SELECT count(*), sum(amount) FROM t; COMMIT;

== writes under a fixed snapshot | -ddl
BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t; INSERT INTO t SELECT id + i % 2, account, amount + 1, note FROM source; COMMIT;

== serializable update | -wide -ddl
BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE t SET amount = amount * 3; COMMIT;

== report into a new table | load -ddl
CREATE FUNCTION amount_of(anyelement) RETURNS bigint LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS 'BEGIN RETURN $1.amount; END';
CREATE TABLE report AS SELECT account % 7 AS class, sum(amount_of(t)) FROM t GROUP BY 1;
CREATE TABLE copied AS TABLE t;

== index and rewrite | build -ddl
CREATE INDEX ON t (amount, account); ALTER TABLE t ALTER note TYPE varchar USING id || note;
