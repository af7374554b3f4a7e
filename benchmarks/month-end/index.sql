-- In an order unlike the table's.
CREATE INDEX scattered ON pgbench_accounts ((aid::bigint * 48271 % 2147483647));
-- Result
SELECT aid FROM pgbench_accounts ORDER BY aid::bigint * 48271 % 2147483647 LIMIT 100;
DROP INDEX scattered;
