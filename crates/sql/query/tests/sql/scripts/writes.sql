> CREATE TABLE item (id serial PRIMARY KEY, code text UNIQUE, stock int NOT NULL DEFAULT 0 CHECK (stock >= 0),
  doubled int GENERATED ALWAYS AS (stock * 2) STORED)
> INSERT INTO item (code) VALUES ('a') RETURNING *
1 | a | 0 | 0
INSERT 1
> INSERT INTO item (code, stock) VALUES ('b', DEFAULT), (NULL, 2), (NULL, 3) RETURNING id, stock
2 | 0
3 | 2
4 | 3
INSERT 3

-- Constraints. A statement that fails leaves nothing behind.
> INSERT INTO item VALUES (50, 'c'), (51, 'a')
ERROR 23505: duplicate key value violates unique constraint "item_code_key"
> INSERT INTO item VALUES (50, 'c'), (50, 'd')
ERROR 23505: duplicate key value violates unique constraint "item_pkey"
> INSERT INTO item VALUES (50, 'c', NULL)
ERROR 23502: null value in column "stock" of relation "item" violates not-null constraint
> INSERT INTO item VALUES (50, 'c', 1, 2)
ERROR 428C9: cannot insert a non-DEFAULT value into column "doubled"
> UPDATE item SET stock = stock - 1
ERROR 23514: new row for relation "item" violates check constraint "item_stock_check"
> UPDATE item SET code = 'a' WHERE id = 2
ERROR 23505: duplicate key value violates unique constraint "item_code_key"
> UPDATE item SET stock = 'many'::text
ERROR 42804: column "stock" is of type integer but expression is of type text
> SELECT count(*), sum(stock) FROM item
4 | 5

-- A statement doesn't meet the rows that it has written, even when it moves them ahead of its scan.
> UPDATE item SET id = id + 10, code = code || '!' RETURNING id, code
11 | a!
12 | b!
13 | NULL
14 | NULL
UPDATE 4
> INSERT INTO item (id, stock) SELECT id + 10, stock FROM item WHERE code IS NULL
INSERT 2
> SELECT id FROM item WHERE code = 'a!' OR code = 'a'
11

-- ON CONFLICT.
> INSERT INTO item VALUES (11, 'x'), (60, 'b!'), (61, 'y'), (62, 'y') ON CONFLICT DO NOTHING RETURNING id
61
INSERT 1
> INSERT INTO item AS i VALUES (70, 'a!', 5), (71, 'z', 6) ON CONFLICT (code)
  DO UPDATE SET stock = i.stock + excluded.stock + 100 RETURNING *
11 | a! | 105 | 210
71 | z | 6 | 12
INSERT 2
> INSERT INTO item VALUES (11, 'q', 1) ON CONFLICT (id) DO UPDATE SET stock = 0 WHERE item.stock < excluded.stock
INSERT 0
> INSERT INTO item VALUES (11, 'q'), (11, 'r') ON CONFLICT (id) DO UPDATE SET stock = 1
ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
> INSERT INTO item VALUES (80, 'z') ON CONFLICT (id) DO NOTHING
ERROR 23505: duplicate key value violates unique constraint "item_code_key"
> INSERT INTO item VALUES (80, 'z') ON CONFLICT (stock) DO NOTHING
ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification

-- Other tables in an UPDATE or DELETE. A row that matches twice is changed once.
> CREATE TABLE delivery (item int, quantity int)
> INSERT INTO delivery VALUES (12, 5), (12, 5), (13, 1), (99, 1)
INSERT 4
> UPDATE item SET stock = stock + quantity FROM delivery WHERE item.id = delivery.item RETURNING id, stock, quantity
12 | 5 | 5
13 | 3 | 1
UPDATE 2
> UPDATE item SET (code, stock) = (SELECT 'n' || count(*), sum(quantity) FROM delivery WHERE item = id) WHERE id = 12 RETURNING *
12 | n2 | 10 | 20
UPDATE 1
> DELETE FROM delivery USING item WHERE item = id AND stock > 5 RETURNING delivery.*
12 | 5
12 | 5
DELETE 2
> TABLE delivery
13 | 1
99 | 1

-- Indexes on expressions, and of some rows.
> CREATE TABLE person (id int GENERATED ALWAYS AS IDENTITY, mail text, active bool, marks int[])
> CREATE UNIQUE INDEX ON person (lower(mail)) WHERE active
> INSERT INTO person (mail, active) VALUES ('Ann', true), ('ann', false)
INSERT 2
> UPDATE person SET active = true
ERROR 23505: duplicate key value violates unique constraint "person_lower_idx"
> INSERT INTO person (mail, active) VALUES ('ANN', true) ON CONFLICT (lower(mail)) WHERE active
  DO UPDATE SET marks[2] = 7, marks[3] = 8 RETURNING *
1 | Ann | t | [2:3]={7,8}
INSERT 1
> INSERT INTO person VALUES (9)
ERROR 428C9: cannot insert a non-DEFAULT value into column "id"
> INSERT INTO person OVERRIDING SYSTEM VALUE VALUES (9) RETURNING id
9
INSERT 1

-- MERGE takes the first clause that applies to each row of its source.
> MERGE INTO item USING (VALUES (11, -105), (12, 1), (90, 4), (91, 0)) d(id, change) ON item.id = d.id
  WHEN MATCHED AND stock + change = 0 THEN DELETE
  WHEN MATCHED THEN UPDATE SET stock = stock + change
  WHEN NOT MATCHED AND change = 0 THEN DO NOTHING
  WHEN NOT MATCHED THEN INSERT (id, stock) VALUES (d.id, change)
MERGE 3
> SELECT * FROM item WHERE id IN (11, 12, 90, 91) ORDER BY id
12 | n2 | 11 | 22
90 | NULL | 4 | 8
> MERGE INTO item USING (VALUES (12), (12)) d(id) ON item.id = d.id WHEN MATCHED THEN UPDATE SET stock = 0
ERROR 21000: MERGE command cannot affect row a second time

-- A view of some rows and columns of one table can be written to.
> CREATE VIEW scarce AS SELECT stock AS units, id, stock * 10 AS worth FROM item WHERE stock < 4
> INSERT INTO scarce VALUES (1, 95) RETURNING *
1 | 95 | 10
INSERT 1
> UPDATE scarce SET units = units + 10 WHERE worth >= 30 RETURNING scarce
(13,13,130)
(13,14,130)
(13,24,130)
UPDATE 3
> DELETE FROM scarce WHERE id > 80 RETURNING id
95
DELETE 1
> UPDATE scarce SET worth = 0
ERROR 0A000: cannot write to column "worth" of view "scarce"
> UPDATE scarce SET code = 'hidden'
ERROR 42703: column "code" of relation "scarce" does not exist
