-- Prints the checks that fail.
SELECT 'accounts, tellers, branches and history have the same sum'
FROM (SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
      UNION ALL SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT coalesce(sum(delta), 0) FROM pgbench_history) sums (total)
HAVING count(DISTINCT total) <> 1;
