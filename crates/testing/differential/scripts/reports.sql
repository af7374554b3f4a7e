-- Tables large enough for joins to filter their scans, and for subqueries to be run for many rows at once.
CREATE TABLE regions (id int PRIMARY KEY, name text);
CREATE TABLE customers (id int PRIMARY KEY, region int, code text, rate numeric);
CREATE TABLE lines (sale int, line int, customer int, code text, rate numeric, amount int, PRIMARY KEY (sale, line));
INSERT INTO regions SELECT id, 'region ' || id FROM generate_series(1, 20) id;
INSERT INTO customers SELECT id, nullif(id % 21, 0), 'code ' || id, id / 10.0 FROM generate_series(1, 6000) id;
INSERT INTO lines SELECT n / 3, n % 3, nullif(n * 7 % 6100, 14), 'code ' || n % 6100, n % 6100 / 10.00, n % 97 FROM generate_series(1, 120000) n;
ANALYZE;
SELECT count(*), sum(amount) FROM lines l, customers c, regions r WHERE l.customer = c.id AND c.region = r.id AND r.name = 'region 7';
SELECT count(*), sum(amount) FROM lines l JOIN customers c USING (code) WHERE c.region = 3;
SELECT count(*), sum(amount) FROM lines l JOIN customers c USING (rate) WHERE c.region = 3;
SELECT count(*) FROM lines l JOIN customers c ON l.customer = c.id WHERE c.region = 99;
SELECT count(*), count(r.id) FROM (lines l LEFT JOIN regions r ON r.id = l.amount) JOIN customers c ON coalesce(r.id, l.customer) = c.id WHERE c.region = 3;
SELECT count(*) FROM (lines l LEFT JOIN customers o ON o.id = l.customer) JOIN customers c ON o.id = c.id WHERE c.region = 4;
SELECT count(*) FROM (SELECT * FROM lines ORDER BY sale, line LIMIT 50000) l JOIN customers c ON l.customer = c.id WHERE c.region = 4;
SELECT r.id, (SELECT sum(amount) FROM lines l JOIN customers c ON l.customer = c.id WHERE c.region = r.id) FROM regions r WHERE id < 5 ORDER BY 1;
SELECT sum(id), sum((SELECT sum(amount) FROM lines WHERE customer = c.id)) FROM customers c WHERE id % 60 = 14;
SELECT count(*) FROM lines l JOIN customers c ON l.customer = c.id WHERE c.id % 1000 = 1 AND amount < (SELECT avg(amount) FROM lines WHERE customer = c.id);
SELECT id, (SELECT count(*) FROM lines WHERE customer = c.region AND line = c.id % 3) FROM customers c WHERE id < 30 ORDER BY 1;
SELECT count(*), sum(total), max(n) FROM (SELECT sale, sum(amount) total, count(*) n FROM lines GROUP BY sale) sales;
SELECT count(*), sum(total) FROM (SELECT sum(amount) total FROM lines WHERE amount > 5 GROUP BY line, sale HAVING sum(amount) > 50) sales;
BEGIN;
UPDATE lines SET customer = 7 WHERE sale % 1000 = 0;
SELECT count(*), sum(amount) FROM lines l, customers c WHERE l.customer = c.id AND c.region = 7;
ROLLBACK;
-- An index on the whole row depends on every column.
CREATE TABLE counters (id int PRIMARY KEY, n int);
INSERT INTO counters SELECT id, id FROM generate_series(1, 12000) id;
CREATE FUNCTION count_of(counters) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.n';
CREATE INDEX ON counters (count_of(counters));
UPDATE counters SET n = n + 1 WHERE id = 3;
SELECT id FROM counters WHERE count_of(counters) = 4 ORDER BY id;
-- More entries than an index build sorts in memory.
CREATE INDEX by_more ON lines ((repeat(md5(amount::text || sale), 10)));
SELECT sale, line FROM lines WHERE repeat(md5(amount::text || sale), 10) IN (repeat(md5('31'), 10), repeat(md5('1040000'), 10), repeat(md5('1140000'), 10)) ORDER BY 1, 2;
CREATE UNIQUE INDEX twins ON lines ((repeat(md5(((sale * 3 + line) % 119999)::text), 10)));
