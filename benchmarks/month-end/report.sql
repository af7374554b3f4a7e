SELECT bid, count(*), sum(abalance) FROM pgbench_accounts GROUP BY bid;
