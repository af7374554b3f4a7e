CREATE TABLE owners (id int, name text);
INSERT INTO owners SELECT id, md5(id::text) || repeat('x', 100) FROM generate_series(1, 6000) id;
ALTER TABLE owners ADD PRIMARY KEY (id);
-- fails
CREATE UNIQUE INDEX twice ON owners (least(id, 5999));
-- fails
CREATE INDEX ON owners ((1 / (id - 5000)));
CREATE UNIQUE INDEX ON owners (name);
ALTER TABLE owners ALTER id TYPE bigint;
CREATE MATERIALIZED VIEW names AS SELECT id, copy, name FROM owners, generate_series(1, 2) copy;
CREATE UNIQUE INDEX ON names (name, copy);
REFRESH MATERIALIZED VIEW names;
CREATE MATERIALIZED VIEW few AS SELECT id, name FROM owners WHERE id <= 1500;
CREATE INDEX ON few (name); CREATE INDEX ON few (name, id); CREATE INDEX ON few (id, name); CREATE INDEX ON few (upper(name)); CREATE INDEX ON few (name DESC);
-- It outgrows its memory, but has too few rows for workers.
REFRESH MATERIALIZED VIEW few;
CREATE TABLE wallets (id serial PRIMARY KEY, owner int REFERENCES owners, tag int UNIQUE, n int CHECK (n >= 0));
INSERT INTO wallets (owner, tag, n) SELECT id / 2 + 1, -id, id % 7 FROM owners ORDER BY name RETURNING *;
-- fails
INSERT INTO wallets SELECT id + 6000, id + 1 FROM owners ORDER BY id;
-- fails, with the first of several errors
INSERT INTO wallets SELECT 6001 + id % 4000, 1, NULL, 5000 - id + 1 / (id - 5500) FROM generate_series(1, 6000) id;
-- fails
UPDATE wallets SET n = 4000 - id;
UPDATE wallets SET tag = id;
-- fails, or not, by the order of the rows
UPDATE wallets SET tag = CASE WHEN id < 4000 THEN -tag ELSE tag + 1000 END;
UPDATE wallets SET tag = tag - 700;
UPDATE wallets w SET n = n + (SELECT length(name) FROM owners WHERE id = w.owner) RETURNING id, n;
UPDATE wallets w SET n = n + o.id FROM owners o WHERE o.id = w.owner;
-- fails
DELETE FROM owners WHERE id > 3000;
DELETE FROM owners WHERE id > 3001;
INSERT INTO wallets (id, n) SELECT 5000 + id % 2500, id FROM generate_series(1, 6000) id ON CONFLICT DO NOTHING;
INSERT INTO wallets (id, n) SELECT 2 * id, id FROM generate_series(1, 5000) id ON CONFLICT (id) DO UPDATE SET n = wallets.n + excluded.n;
-- fails
INSERT INTO wallets (id, n) SELECT id % 4000 + 1, id FROM generate_series(1, 5000) id ON CONFLICT (id) DO UPDATE SET n = 0;
MERGE INTO wallets w USING generate_series(1, 12000, 3) s ON w.id = s
  WHEN MATCHED AND s % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET n = n + s WHEN NOT MATCHED THEN INSERT (id, n) VALUES (s, s);
BEGIN;
UPDATE wallets SET n = 1 WHERE id = 5000;
UPDATE wallets SET n = n + 1;
SAVEPOINT s;
DELETE FROM wallets WHERE id % 2 = 0;
SELECT count(*), sum(n) FROM wallets;
ROLLBACK TO s;
-- fails
UPDATE wallets SET n = 7000 - id;
ROLLBACK TO s;
UPDATE wallets SET n = n * 2;
COMMIT;
CREATE TABLE entries (id int, day int, owner int REFERENCES owners INITIALLY DEFERRED, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF entries FOR VALUES FROM (0) TO (40);
CREATE TABLE late PARTITION OF entries FOR VALUES FROM (40) TO (99);
CREATE INDEX ON entries (owner);
BEGIN;
INSERT INTO entries SELECT id, id / 100, id / 2 + 2 FROM generate_series(1, 6000) id;
INSERT INTO owners VALUES (3002);
COMMIT;
UPDATE entries SET day = day + 20;
SELECT tableoid::regclass, count(*), sum(day * id) FROM entries GROUP BY 1 ORDER BY 2;
SELECT count(*), md5(string_agg(w::text, '' ORDER BY id)) FROM wallets w;
SELECT 1 / (count(tidepool_check_table(t)) = 0)::int FROM unnest('{owners,names,wallets,early,late}'::regclass[]) t;
CREATE TABLE named AS SELECT n AS id, 'early'::regclass::oid AS thing, '' AS name FROM generate_series(1, 9000) n;
BEGIN;
ALTER TABLE early RENAME TO sooner;
UPDATE named SET name = thing::regclass::text;
CREATE INDEX ON named (id);
ALTER TABLE named ALTER id TYPE text USING thing::regclass::text;
SELECT name, id, count(*) FROM named GROUP BY 1, 2;
ROLLBACK;
