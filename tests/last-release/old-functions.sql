-- What 0f2cabe1 ran before it wrote old-functions.tar.gz, with `tidepool backup --to archive`.
CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
CREATE TABLE closings (id int PRIMARY KEY, at timestamptz, total int);
CREATE UNIQUE INDEX one_a_day ON closings (day_of(at));
CREATE INDEX early ON closings (total, at) WHERE day_of(at) > '2030-01-01';
CREATE INDEX by_terms ON closings USING gin ((ARRAY[day_of(at)]));
ALTER TABLE closings ADD EXCLUDE (day_of(at) WITH =);
SET timezone = 'Asia/Tokyo';
INSERT INTO closings SELECT n, timestamptz '2030-01-02 01:00' + n * interval '2 days', n FROM generate_series(0, 200) n;
ANALYZE closings;
-- These leave their entries behind.
SET timezone = 'UTC';
DELETE FROM closings WHERE id IN (0, 100, 200);
UPDATE closings SET at = '2020-01-01 12:00' WHERE id = 1;
