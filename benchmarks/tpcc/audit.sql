-- The consistency conditions of clause 3.3.2, but for the eleventh, which holds only before any delivery.
-- No query has a subquery for each row, so the time grows only with the data.
WITH paid AS (SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY 1, 2),
districts AS (
    SELECT d_w_id, sum(d_ytd), bool_and(d_ytd IS NOT DISTINCT FROM paid.sum) AS agree
    FROM district LEFT JOIN paid ON (h_w_id, h_d_id) = (d_w_id, d_id) GROUP BY 1)
SELECT 'warehouses and districts hold their payments (1, 8, 9)' FROM warehouse LEFT JOIN districts ON d_w_id = w_id
HAVING count(*) <> :warehouses OR bool_or(w_ytd IS DISTINCT FROM districts.sum OR NOT agree);

WITH placed AS (SELECT o_w_id, o_d_id, max(o_id), count(*) FROM orders GROUP BY 1, 2),
waiting AS (SELECT no_w_id, no_d_id, min(no_o_id), max(no_o_id), count(*) FROM new_order GROUP BY 1, 2)
SELECT 'orders are numbered without a gap (2, 3)' FROM district
LEFT JOIN placed ON (o_w_id, o_d_id) = (d_w_id, d_id) LEFT JOIN waiting ON (no_w_id, no_d_id) = (d_w_id, d_id)
HAVING bool_or(placed.max IS DISTINCT FROM d_next_o_id - 1 OR placed.count <> placed.max
    OR waiting.max <> placed.max OR waiting.count <> waiting.max - waiting.min + 1);

SELECT 'exactly the orders without a carrier are new (5)'
FROM orders FULL JOIN new_order ON (no_w_id, no_d_id, no_o_id) = (o_w_id, o_d_id, o_id)
HAVING bool_or(o_id IS NULL OR (o_carrier_id IS NULL) = (no_o_id IS NULL));

WITH lines AS (
    SELECT ol_w_id, ol_d_id, ol_o_id, count(*), count(ol_delivery_d) AS delivered,
           sum(CASE WHEN ol_delivery_d IS NULL THEN 0 ELSE ol_amount END)
    FROM order_line GROUP BY 1, 2, 3),
bought AS (
    SELECT o_w_id, o_d_id, o_c_id, sum(lines.sum),
           bool_or(o_ol_cnt IS DISTINCT FROM lines.count OR o_id IS NULL
               OR delivered <> CASE WHEN o_carrier_id IS NULL THEN 0 ELSE o_ol_cnt END) AS differ
    FROM orders FULL JOIN lines ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id) GROUP BY 1, 2, 3),
paid AS (SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) FROM history GROUP BY 1, 2, 3)
SELECT 'orders have all their lines, delivered together (4, 6, 7)' FROM bought HAVING bool_or(differ)
UNION ALL
SELECT 'balances follow from deliveries and payments (10, 12)' FROM customer
LEFT JOIN bought ON (o_w_id, o_d_id, o_c_id) = (c_w_id, c_d_id, c_id)
LEFT JOIN paid ON (h_c_w_id, h_c_d_id, h_c_id) = (c_w_id, c_d_id, c_id)
HAVING bool_or(c_balance IS DISTINCT FROM bought.sum - paid.sum OR c_ytd_payment <> paid.sum);
