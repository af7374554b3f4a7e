-- The rows of warehouse :w (clause 4.3.3.1).
INSERT INTO warehouse
VALUES (:w, letters(6, 10), letters(10, 20), letters(10, 20), letters(10, 20), 'TP', '123411111', random() * 0.2, 300000);
INSERT INTO district
SELECT d, :w, letters(6, 10), letters(10, 20), letters(10, 20), letters(10, 20), 'TP', '123411111', random() * 0.2, 30000, 3001
FROM generate_series(1, 10) d;
INSERT INTO stock
SELECT i, :w, uniform(10, 100),
       left(md5(i || 'a'), 24), left(md5(i || 'b'), 24), left(md5(i || 'c'), 24), left(md5(i || 'd'), 24), left(md5(i || 'e'), 24),
       left(md5(i || 'f'), 24), left(md5(i || 'g'), 24), left(md5(i || 'h'), 24), left(md5(i || 'i'), 24), left(md5(i || 'j'), 24),
       0, 0, 0, brand()
FROM generate_series(1, 100000) i;
INSERT INTO customer
SELECT c, d, :w, letters(8, 16), 'OE',
       last_name(CASE WHEN c <= 1000 THEN c - 1 ELSE (uniform(0, 255) | uniform(0, 999)) % 1000 END),
       letters(10, 20), letters(10, 20), letters(10, 20), 'TP', '123411111', letters(16, 16), localtimestamp,
       CASE WHEN random() < 0.1 THEN 'BC' ELSE 'GC' END, 50000, random() * 0.5, -10, 10, 1, 0, letters(300, 500)
FROM generate_series(1, 10) d, generate_series(1, 3000) c;
INSERT INTO history
SELECT c, d, :w, d, :w, localtimestamp, 10, letters(12, 24) FROM generate_series(1, 10) d, generate_series(1, 3000) c;
-- 1103 and 3000 have no common factor, so each customer has one order.
INSERT INTO orders
SELECT o, d, :w, (o * 1103 + d * 97 + :w) % 3000 + 1, localtimestamp, CASE WHEN o <= 2100 THEN uniform(1, 10) END, uniform(5, 15), 1
FROM generate_series(1, 10) d, generate_series(1, 3000) o;
INSERT INTO new_order SELECT o, d, :w FROM generate_series(1, 10) d, generate_series(2101, 3000) o;
INSERT INTO order_line
SELECT o_id, o_d_id, :w, n, 1 + floor(random() * 100000), :w, CASE WHEN o_id <= 2100 THEN o_entry_d END, 5,
       CASE WHEN o_id <= 2100 THEN 0 ELSE 0.01 + random() * 9999.98 END, left(md5(random()::text), 24)
FROM orders, generate_series(1, o_ol_cnt) n WHERE o_w_id = :w;
