> CREATE TABLE entry (id int PRIMARY KEY, account int, day int, amount int)
> INSERT INTO entry VALUES (1, 1, 1, 10), (2, 1, 2, 20), (3, 1, 2, 30), (4, 1, 5, 40), (5, 2, 1, 7), (6, 2, NULL, 8)
INSERT 6

-- The default frame takes in the current row's peers.
> SELECT id, sum(amount) OVER w, rank() OVER w, dense_rank() OVER w, cume_dist() OVER w FROM entry
  WINDOW w AS (PARTITION BY account ORDER BY day) ORDER BY id
1 | 10 | 1 | 1 | 0.25
2 | 60 | 2 | 2 | 0.75
3 | 60 | 2 | 2 | 0.75
4 | 100 | 4 | 3 | 1
5 | 7 | 1 | 1 | 0.5
6 | 15 | 2 | 2 | 1
> SELECT id, row_number() OVER (ORDER BY id DESC), lag(amount) OVER w, lead(amount, 2, -1) OVER w, ntile(4) OVER w
  FROM entry WINDOW w AS (ORDER BY id) ORDER BY id
1 | 6 | NULL | 30 | 1
2 | 5 | 10 | 40 | 1
3 | 4 | 20 | 7 | 2
4 | 3 | 30 | 8 | 2
5 | 2 | 40 | -1 | 3
6 | 1 | 7 | -1 | 4

-- Frames by rows, by values and by groups of peers.
> SELECT id,
         array_agg(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW),
         sum(amount) OVER (ORDER BY day RANGE BETWEEN 1 PRECEDING AND CURRENT ROW),
         sum(amount) OVER (ORDER BY day DESC GROUPS BETWEEN 1 FOLLOWING AND 1 FOLLOWING)
  FROM entry ORDER BY id
1 | {2} | 17 | NULL
2 | {1,3} | 67 | 17
3 | {2,4} | 67 | 17
4 | {3,5} | 40 | 50
5 | {4,6} | 17 | NULL
6 | {5} | 8 | 40
> SELECT id, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w FROM entry
  WINDOW w AS (PARTITION BY account ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) ORDER BY id
1 | 2 | 4 | 3
2 | 3 | 4 | 4
3 | 4 | 4 | NULL
4 | NULL | NULL | NULL
5 | 6 | 6 | NULL
6 | NULL | NULL | NULL

-- Windows come after grouping, and a condition outside can't change what they see.
> SELECT account, sum(amount), sum(sum(amount)) OVER () FROM entry GROUP BY account ORDER BY 1
1 | 100 | 115
2 | 15 | 115
> SELECT * FROM (SELECT id, count(*) OVER () FROM entry) e WHERE id = 3
3 | 6

> SELECT id FROM entry WHERE rank() OVER () = 1
ERROR 42P20: window functions are not allowed in WHERE
> SELECT rank() FROM entry
ERROR 42809: window function rank requires an OVER clause
> SELECT sum(amount) OVER (ROWS -1 PRECEDING) FROM entry
ERROR 22013: frame offset must not be negative
