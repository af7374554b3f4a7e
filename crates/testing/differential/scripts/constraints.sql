CREATE EXTENSION IF NOT EXISTS btree_gist;
CREATE TABLE bookings (id int PRIMARY KEY, room int, arrives date, leaves date, cancelled bool DEFAULT false,
  EXCLUDE USING gist (room WITH =, daterange(arrives, leaves) WITH &&) WHERE (NOT cancelled));
INSERT INTO bookings VALUES (1, 1, '2027-01-01', '2027-01-05'), (2, 1, '2027-01-05', '2027-01-07'), (3, 2, '2027-01-01', '2027-01-09'), (4, NULL, NULL, NULL), (5, NULL, NULL, NULL);
INSERT INTO bookings VALUES (6, 1, '2027-01-04', '2027-01-05');
INSERT INTO bookings VALUES (6, 1, '2027-01-01', '2027-01-05');
INSERT INTO bookings VALUES (6, 3, '2027-01-01', '2027-01-05'), (7, 3, '2027-01-02', NULL);
UPDATE bookings SET leaves = leaves + 1 WHERE id = 2;
UPDATE bookings SET room = 1 WHERE id = 3;
UPDATE bookings SET room = 1, cancelled = true WHERE id = 3;
UPDATE bookings SET id = 10 WHERE id = 1;
ALTER TABLE bookings ADD EXCLUDE (room WITH =);
SELECT conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'bookings'::regclass ORDER BY 1;
ALTER TABLE bookings DROP CONSTRAINT bookings_room_daterange_excl;
UPDATE bookings SET cancelled = false;

CREATE TABLE entries (id int, year int, code text, PRIMARY KEY (id, year), UNIQUE (year, code)) PARTITION BY RANGE (year);
CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (2000) TO (2020) PARTITION BY LIST (year);
CREATE TABLE oldest_entries PARTITION OF old_entries DEFAULT;
CREATE TABLE new_entries PARTITION OF entries FOR VALUES FROM (2020) TO (2030);
INSERT INTO entries VALUES (1, 2010, 'a'), (2, 2025, 'b'), (3, 2026, 'c');
CREATE TABLE lines (entry int, year int, FOREIGN KEY (entry, year) REFERENCES entries ON UPDATE CASCADE ON DELETE CASCADE);
CREATE TABLE remarks (code text, year int);
INSERT INTO remarks VALUES ('c', 2026);
ALTER TABLE remarks ADD FOREIGN KEY (code, year) REFERENCES entries (code, year);
INSERT INTO lines VALUES (1, 2010), (2, 2025);
INSERT INTO lines VALUES (1, 2025);
INSERT INTO lines VALUES (1, 2040);
UPDATE entries SET year = 2021 WHERE id = 1;
DELETE FROM new_entries WHERE id = 2;
DELETE FROM new_entries WHERE id = 3;
SELECT * FROM lines ORDER BY 1;
ALTER TABLE entries DETACH PARTITION new_entries;
DROP TABLE old_entries;
ALTER TABLE entries DETACH PARTITION old_entries;

CREATE TABLE changes (what text, total int);
CREATE FUNCTION sum_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF TG_OP <> 'INSERT' THEN INSERT INTO changes SELECT 'before ' || TG_OP, sum(b.id) FROM before b; END IF;
  IF TG_OP <> 'DELETE' THEN INSERT INTO changes VALUES ('after ' || TG_OP, (SELECT sum(after.id) FROM after)); END IF;
  RETURN NULL; END $$;
CREATE TRIGGER on_insert AFTER INSERT ON bookings REFERENCING NEW TABLE AS after EXECUTE FUNCTION sum_up();
CREATE TRIGGER on_update AFTER UPDATE ON bookings REFERENCING OLD TABLE AS before NEW TABLE AS after EXECUTE FUNCTION sum_up();
CREATE TRIGGER on_delete AFTER DELETE ON bookings REFERENCING NEW TABLE AS after EXECUTE FUNCTION sum_up();
CREATE TRIGGER on_delete AFTER DELETE ON bookings REFERENCING OLD TABLE AS before EXECUTE FUNCTION sum_up();
INSERT INTO bookings VALUES (2), (20), (30) ON CONFLICT (id) DO UPDATE SET id = 200;
DELETE FROM bookings WHERE id < 5;
UPDATE bookings SET room = 0 WHERE false;
SELECT * FROM changes ORDER BY 1, 2;
SELECT pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'bookings'::regclass ORDER BY 1;

-- INSTEAD OF triggers.
CREATE TABLE legs (transfer int, amount int);
CREATE VIEW moves AS SELECT transfer, max(amount) AS amount FROM legs GROUP BY transfer;
CREATE FUNCTION move() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.amount = 0 OR TG_WHEN <> 'INSTEAD OF' THEN RETURN NULL; END IF; DELETE FROM legs WHERE transfer = OLD.transfer; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; NEW.amount = abs(NEW.amount); INSERT INTO legs VALUES (NEW.transfer, NEW.amount), (NEW.transfer, -NEW.amount); RETURN NEW; END $$;
CREATE TRIGGER move BEFORE INSERT ON moves FOR EACH ROW EXECUTE FUNCTION move();
CREATE TRIGGER move INSTEAD OF INSERT OR UPDATE OR DELETE ON moves FOR EACH ROW EXECUTE FUNCTION move();
INSERT INTO moves VALUES (1, 10), (2, 0), (3, -30) RETURNING *, moves;
INSERT INTO moves (amount, transfer) SELECT amount, transfer + 10 FROM moves;
UPDATE moves m SET amount = m.amount + extra FROM (VALUES (1, 5)) v (id, extra) WHERE transfer = id RETURNING m.amount, extra;
WITH gone AS (DELETE FROM moves WHERE transfer > 10 RETURNING amount) SELECT sum(amount) FROM gone;
WITH unread AS (INSERT INTO moves VALUES (4, 40)) SELECT 1;
SELECT * FROM legs ORDER BY 1, 2;
COMMENT ON TRIGGER move ON moves IS 'Posts both legs.';
SELECT obj_description(oid, 'pg_trigger'), obj_description(tgrelid, 'pg_class') FROM pg_trigger WHERE tgrelid = 'moves'::regclass;
SELECT tgtype, pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'moves'::regclass;
DROP FUNCTION move;
DROP TRIGGER move ON moves;
DELETE FROM moves;
