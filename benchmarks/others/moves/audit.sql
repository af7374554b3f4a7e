SELECT DISTINCT 'each move follows from the last' FROM (
  SELECT balance - amount - coalesce(lag(balance) OVER (PARTITION BY account ORDER BY seq), 0) AS gap FROM moves) m WHERE gap <> 0;
