> CREATE TABLE sale (id int PRIMARY KEY, region text, item text, amount numeric)
> INSERT INTO sale VALUES (1, 'east', 'tea', 1.5), (2, 'east', 'jam', 2), (3, 'west', 'tea', 4),
  (4, 'west', 'tea', NULL), (5, NULL, 'jam', 8)
INSERT 5

> SELECT region, count(*), count(amount), sum(amount), count(*) FILTER (WHERE item = 'tea') FROM sale
  GROUP BY region ORDER BY 1 \describe
region text | count bigint | count bigint | sum numeric | count bigint
east | 2 | 2 | 3.5 | 1
west | 2 | 1 | 4 | 2
NULL | 1 | 1 | 8 | 0
> SELECT upper(item) AS name, max(amount) FROM sale GROUP BY name HAVING count(*) > 2
TEA | 4
> SELECT string_agg(item, ',' ORDER BY id DESC), array_agg(DISTINCT item), count(DISTINCT region) FROM sale
jam,tea,tea,jam,tea | {jam,tea} | 2

-- Without GROUP BY there is one group even of no rows.
> SELECT count(*), sum(amount) FROM sale WHERE id > 9
0 | NULL
> SELECT count(*) FROM sale WHERE id > 9 GROUP BY region
(no rows)

-- Grouping by a primary key determines the table's other columns. Nothing else does.
> SELECT id, item FROM sale GROUP BY id ORDER BY id LIMIT 1
1 | tea
> SELECT item FROM sale GROUP BY region
ERROR 42803: column "sale.item" must appear in the GROUP BY clause or be used in an aggregate function
> SELECT (SELECT item) FROM sale GROUP BY region
ERROR 42803: column "sale.item" must appear in the GROUP BY clause or be used in an aggregate function
> SELECT id FROM sale WHERE sum(amount) > 1
ERROR 42803: aggregate functions are not allowed in WHERE
> SELECT sum(count(*)) FROM sale
ERROR 42803: aggregate function calls cannot be nested

> SELECT region, item, sum(amount), GROUPING(region, item) FROM sale WHERE region IS NOT NULL
  GROUP BY ROLLUP (region, item) ORDER BY 1, 2
east | jam | 2 | 0
east | tea | 1.5 | 0
east | NULL | 3.5 | 1
west | tea | 4 | 0
west | NULL | 4 | 1
NULL | NULL | 7.5 | 3

-- DISTINCT and LIMIT.
> SELECT DISTINCT item FROM sale ORDER BY item
jam
tea
> SELECT DISTINCT ON (item) item, id FROM sale ORDER BY item, amount DESC NULLS LAST
jam | 5
tea | 3
> SELECT DISTINCT item FROM sale ORDER BY id
ERROR 42P10: for SELECT DISTINCT, ORDER BY expressions must appear in select list
> SELECT item FROM sale ORDER BY item FETCH FIRST 1 ROW WITH TIES
jam
jam
> SELECT id FROM sale ORDER BY amount DESC, id LIMIT NULL OFFSET 3
2
1
> SELECT id FROM sale LIMIT -1
ERROR 2201W: LIMIT must not be negative

-- Aggregates of ordered sets.
> SELECT percentile_cont(0.4) WITHIN GROUP (ORDER BY amount), percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY amount DESC),
  mode() WITHIN GROUP (ORDER BY region), percentile_disc(0.5) WITHIN GROUP (ORDER BY item) FILTER (WHERE id > 9) FROM sale
2.4000000000000004 | {8,4,1.5} | east | NULL
