-- Names and types of columns, and the types that parameters are given.
> CREATE TABLE t (id bigint PRIMARY KEY, name varchar(10), price numeric(8, 2), tags text[])
> INSERT INTO t VALUES (1, 'one', 1.005, '{a,b}'), (2, NULL, 20, NULL)
INSERT 2
> SELECT id, name, price * 2, 'x', NULL, 1::text, CASE WHEN true THEN price ELSE price END FROM t \describe
id bigint | name character varying(10) | ?column? numeric | ?column? text | ?column? text | text text | price numeric(8,2)
1 | one | 2.02 | x | NULL | 1 | 1.01
2 | NULL | 40.00 | x | NULL | 1 | 20.00
> SELECT $3 FROM t WHERE id = $1 AND name LIKE $2 LIMIT $4 \bind 1 o% hello 5 \describe
$1 bigint
$2 text
$3 text
$4 bigint
?column? text
hello
> SELECT id FROM t WHERE id = ANY ($1) AND price BETWEEN $2 AND $3 \bind {1,2} 5 50 \describe
$1 bigint[]
$2 numeric
$3 numeric
id bigint
2
> SELECT $2::int
ERROR 42P18: could not determine data type of parameter $1

-- Three-valued logic.
> SELECT NULL AND false, NULL OR true, NULL AND true, 1 IN (2, NULL), 1 NOT IN (2, 3), NULL IN (1)
f | t | NULL | NULL | t | NULL
> SELECT 1 = ALL ('{}'::int[]), NULL = ANY ('{}'::int[]), 3 > ALL (ARRAY[1, NULL]), 0 > ALL (ARRAY[1, NULL])
t | f | NULL | f
> SELECT id IN (2, 3, 4, 5, 6, 7, 8, 9, 10, NULL), id NOT IN (2, 3, 4, 5, 6, 7, 8, 9, 10) FROM t
NULL | t
t | f
> SELECT name IS DISTINCT FROM 'one', nullif(id, 1), coalesce(name, 'none'), greatest(price, 5, NULL) FROM t
f | NULL | one | 5
t | 2 | none | 20.00

-- Rows and arrays.
> SELECT (1, 2) < (1, 3), (1, NULL) < (2, 0), (1, NULL) = (1, 2), (1, NULL) = (2, 2), (1, 2) IN ((1, 2), (3, 4))
t | t | NULL | f | t
> SELECT ROW(1, NULL) IS NULL, ROW(1, NULL) IS NOT NULL, ROW(NULL, NULL) IS NULL
f | f | t
> SELECT t, (t).name, tags[2], tags[2:], tags[5] FROM t
(1,one,1.01,"{a,b}") | one | b | {b} | NULL
(2,,20.00,) | NULL | NULL | NULL | NULL
> SELECT ('{"a": [10, 20]}'::jsonb)['a'][1], pg_typeof(price) FROM t WHERE id = 1
20 | numeric
> SELECT ARRAY[ARRAY[1]]
{{1}}

-- CASE evaluates only the arm that it takes, but constants are folded before any row is read.
> SELECT CASE WHEN id = 1 THEN 0 ELSE 10 / (id - 1) END FROM t
0
10
> SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END
1
> SELECT 1 / 0 FROM t WHERE false AND id = 7
ERROR 22012: division by zero
> SELECT id FROM t WHERE id = 7 AND now() > 'never'
ERROR 22007: invalid input syntax for type timestamp with time zone: "never"
> SELECT 2147483647 + id::int FROM t
ERROR 22003: integer out of range

-- An operand is evaluated once, however often it is compared, and even if a later arm has to wait.
> CREATE SEQUENCE s
> SELECT CASE nextval('s') WHEN 2 THEN 'two' WHEN (SELECT 1) THEN 'one' END, currval('s')
one | 1
> SELECT count(*) BETWEEN 400 AND 600 FROM generate_series(1, 1000) i
  WHERE CASE WHEN random() < 0.5 THEN (SELECT i > 0) ELSE false END
t

-- Functions that return sets.
> SELECT generate_series(1, 3), unnest(ARRAY['a', 'b'])
1 | a
2 | b
3 | NULL
> SELECT * FROM unnest(ARRAY[7, 8], ARRAY['x']) WITH ORDINALITY AS u(n, s, position)
7 | x | 1
8 | NULL | 2
> SELECT id, tag FROM t, unnest(tags) tag
1 | a
1 | b
> SELECT 1 WHERE generate_series(1, 2) > 1
ERROR 0A000: set-returning functions are not allowed in WHERE

-- Mistakes.
> SELECT missing FROM t
ERROR 42703: column "missing" does not exist
> SELECT id FROM t a, t b
ERROR 42702: column reference "id" is ambiguous
> SELECT t.id FROM t a
ERROR 42P01: invalid reference to FROM-clause entry for table "t"
> SELECT id FROM t WHERE id
ERROR 42804: argument of WHERE must be type boolean, not type bigint
> SELECT id + name FROM t
ERROR 42883: operator does not exist: bigint + character varying
> SELECT id FROM t ORDER BY 2
ERROR 42P10: ORDER BY position 2 is not in select list

-- Rows from JSON.
> SELECT * FROM jsonb_to_recordset('[{"n": 1, "note": {"a": 1}}, {"n": "2", "note": null, "extra": 0}]') AS r(n int, note jsonb)
1 | {"a": 1}
2 | NULL
> SELECT * FROM json_to_record('{"at": "2026-01-02", "price": 1.005}') AS r(at date, price numeric(4, 2), missing text)
2026-01-02 | 1.01 | NULL
> SELECT * FROM jsonb_to_recordset('[1]') AS r(n int)
ERROR 22023: cannot call jsonb_to_recordset on anything but objects
> CREATE TABLE pair (a int, b text)
> SELECT * FROM jsonb_populate_record(ROW(1, 'kept')::pair, '{"a": 5}')
5 | kept
