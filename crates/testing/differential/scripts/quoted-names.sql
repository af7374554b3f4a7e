-- Names that need quotes keep them in a definition, and in its dump.
CREATE SCHEMA quoted_names;
SET search_path = quoted_names;
CREATE FUNCTION net("Amount" int, amount int, "order" int DEFAULT 0) RETURNS int IMMUTABLE RETURN $1 - $2 + $3;
CREATE VIEW by_name AS SELECT net("Amount" => 5, amount => 1, "order" => 10), 'Amount' AS label;
TABLE by_name;
CREATE TABLE lines (n int CHECK (net(amount => 0, "Amount" => n) > 0), fee int DEFAULT net("Amount" => 3, amount => 1));
INSERT INTO lines VALUES (1), (2) RETURNING *;
INSERT INTO lines VALUES (-1);
CREATE VIEW running AS SELECT n, sum(n) OVER "W" AS so_far, sum(n) OVER w AS total, count(*) OVER "Wide" FROM lines
  WINDOW "W" AS (ORDER BY n), w AS (), "Wide" AS ();
SELECT * FROM running ORDER BY n;
CREATE VIEW joined AS SELECT count(*) FROM lines a JOIN lines b USING (n) AS "j where false";
TABLE joined;
CREATE VIEW bait AS SELECT 1 AS n WINDOW "w AS (); DROP TABLE quoted_names.lines CASCADE; SELECT 2 WINDOW w" AS ();
TABLE bait;
CREATE FUNCTION total() RETURNS bigint BEGIN ATOMIC SELECT sum(n) OVER "All rows" FROM lines WINDOW "All rows" AS () LIMIT 1; END;
SELECT total();
