SELECT json_build_object(
  'statements', (SELECT coalesce(json_agg(costly), '[]') FROM (
    SELECT left(query, 200) AS query, calls, total_exec_time, mean_exec_time
    FROM pg_stat_statements WHERE query NOT LIKE '%pg_stat_statements%'
    ORDER BY total_exec_time DESC LIMIT 6) AS costly),
  'blocked', (SELECT coalesce(json_agg(waiter), '[]') FROM (
    SELECT pid, left(query, 200) AS query, pg_blocking_pids(pid) AS blockers,
      extract(epoch FROM now() - query_start) AS seconds
    FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND pg_blocking_pids(pid) <> '{}'
    ORDER BY query_start LIMIT 6) AS waiter)
)::text
