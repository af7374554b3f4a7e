SELECT count(*), sum(amount), avg(amount), min(owner), stddev(day), bool_or(day = 99) FROM moves;
SELECT count(DISTINCT owner), sum(DISTINCT owner), count(*) FROM moves;
SELECT day % 3, count(DISTINCT owner), count(DISTINCT amount), md5(string_agg(id::text, ',' ORDER BY id)) FROM moves GROUP BY 1 ORDER BY 1;
SELECT region, day / 20, grouping(region, day / 20), sum(amount) FILTER (WHERE amount > 5)
  FROM moves LEFT JOIN owners o ON o.id = owner GROUP BY CUBE (1, 2) ORDER BY 1, 2, 3;
SELECT count(*), count(o.id), count(m.id) FROM owners o FULL JOIN moves m ON o.id = m.owner + 1000;
SELECT count(*), sum(b.amount) FROM moves a JOIN moves b ON b.id = a.owner * 3 WHERE a.amount > 50;
SELECT region, count(*) FROM owners o WHERE NOT EXISTS (SELECT FROM moves WHERE owner = o.id AND amount > 90) GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM moves WHERE owner NOT IN (SELECT id FROM owners WHERE region = 3) AND amount > (SELECT avg(amount) FROM moves);
SELECT count(*) FROM early a WHERE amount > (SELECT avg(amount) FROM late b WHERE b.owner = a.owner);
SELECT sum(l.amount) FROM owners o, LATERAL (SELECT amount FROM late WHERE owner = o.id ORDER BY amount LIMIT 2) l;
SELECT id, amount FROM moves ORDER BY amount DESC, id LIMIT 20 OFFSET 5;
SELECT md5(string_agg(id::text, ',')) FROM (SELECT id FROM moves ORDER BY amount, id) t;
SELECT day % 4, md5(string_agg(id::text, ',')) FROM (SELECT * FROM moves ORDER BY amount, id) t GROUP BY 1 ORDER BY 1;
SELECT id, sum(amount) OVER (PARTITION BY owner ORDER BY id), rank() OVER (PARTITION BY day ORDER BY amount) FROM moves ORDER BY id;
SELECT sum(id * n) FROM (SELECT id, row_number() OVER (ORDER BY amount, id) AS n FROM moves) t;
SELECT sum(id) FROM (SELECT DISTINCT ON (owner) id FROM moves ORDER BY owner, amount DESC, id) t;
SELECT count(*) FROM (SELECT owner FROM early EXCEPT ALL SELECT owner FROM late WHERE amount > 30) t;
SELECT count(*) FROM (SELECT amount FROM early UNION SELECT amount + 1 FROM late) t;
WITH sums AS (SELECT owner, sum(amount) AS total FROM moves GROUP BY 1)
  SELECT count(*) FROM sums a JOIN sums b ON b.owner = a.owner + 1 WHERE a.total + b.total > (SELECT max(total) FROM sums);
SELECT sum(l.id) FROM owners o, LATERAL (SELECT id FROM cards WHERE owner = o.id ORDER BY issued DESC, id DESC LIMIT 1) l;
SELECT count(*), sum((SELECT max(issued) FROM cards WHERE owner = o.id)) FROM owners o;
SELECT region, sum((SELECT sum(amount) FROM cards c JOIN moves m ON m.id = c.id WHERE c.owner = o.id)) FROM owners o GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM owners o WHERE name LIKE 'ab%' AND id % 500 < (SELECT min(issued) FROM cards WHERE owner = o.id);
