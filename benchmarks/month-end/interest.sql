UPDATE pgbench_accounts SET abalance = abalance * 1.0001 + 1;
