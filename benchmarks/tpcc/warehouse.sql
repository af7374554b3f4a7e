-- The rows of warehouse :w (clause 4.3.3.1).
\ir values.sql
INSERT INTO warehouse
VALUES (:w, :name, :street, :street, :street, 'TP', '123411111', random() * 0.2, 300000);
INSERT INTO district
SELECT d, :w, :name, :street, :street, :street, 'TP', '123411111', random() * 0.2, 30000, 3001
FROM generate_series(1, 10) d;
INSERT INTO stock
SELECT i, :w, 10 + floor(random() * 91)::int,
       left(:letters, 24), left(:letters, 24), left(:letters, 24), left(:letters, 24), left(:letters, 24),
       left(:letters, 24), left(:letters, 24), left(:letters, 24), left(:letters, 24), left(:letters, 24),
       0, 0, 0, :brand
FROM generate_series(1, 100000) i;
WITH named AS MATERIALIZED (
    SELECT d, c, CASE WHEN c <= 1000 THEN c - 1 ELSE (floor(random() * 256)::int | floor(random() * 1000)::int) % 1000 END AS n
    FROM generate_series(1, 10) d, generate_series(1, 3000) c)
INSERT INTO customer
SELECT c, d, :w, left(:letters, 8 + floor(random() * 9)::int), 'OE',
       :syllables[n / 100 + 1] || :syllables[n / 10 % 10 + 1] || :syllables[n % 10 + 1],
       :street, :street, :street, 'TP', '123411111', left(:letters, 16), localtimestamp,
       CASE WHEN random() < 0.1 THEN 'BC' ELSE 'GC' END, 50000, random() * 0.5, -10, 10, 1, 0,
       left(repeat(:letters, 16), 300 + floor(random() * 201)::int)
FROM named;
INSERT INTO history
SELECT c, d, :w, d, :w, localtimestamp, 10, left(:letters, 12 + floor(random() * 13)::int) FROM generate_series(1, 10) d, generate_series(1, 3000) c;
-- 1103 and 3000 have no common factor, so each customer has one order.
INSERT INTO orders
SELECT o, d, :w, (o * 1103 + d * 97 + :w) % 3000 + 1, localtimestamp,
       CASE WHEN o <= 2100 THEN 1 + floor(random() * 10)::int END, 5 + floor(random() * 11)::int, 1
FROM generate_series(1, 10) d, generate_series(1, 3000) o;
INSERT INTO new_order SELECT o, d, :w FROM generate_series(1, 10) d, generate_series(2101, 3000) o;
INSERT INTO order_line
SELECT o_id, o_d_id, :w, n, 1 + floor(random() * 100000), :w, CASE WHEN o_id <= 2100 THEN o_entry_d END, 5,
       CASE WHEN o_id <= 2100 THEN 0 ELSE 0.01 + random() * 9999.98 END, left(:letters, 24)
FROM orders, generate_series(1, o_ol_cnt) n WHERE o_w_id = :w;
