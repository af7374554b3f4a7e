-- Prints the checks that fail.
SELECT 'every account got its interest once' FROM pgbench_accounts
HAVING (count(*) = :scale * 100000 AND min(abalance) = 1 AND max(abalance) = 1) IS NOT TRUE;
