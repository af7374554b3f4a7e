-- A copy of every account, into a table that has its key.
CREATE TABLE archived (LIKE pgbench_accounts INCLUDING ALL);
INSERT INTO archived SELECT * FROM pgbench_accounts;
-- Result
SELECT count(*), sum(aid) FROM archived;
DROP TABLE archived;
