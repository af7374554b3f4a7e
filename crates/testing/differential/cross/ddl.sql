== index
CREATE INDEX ON t (amount);

== concurrent index | -partitioned
CREATE INDEX CONCURRENTLY ON t (amount);

== check
ALTER TABLE t ADD CHECK (id <> 2 * {rows} - 1 AND amount <= 97);

== column
ALTER TABLE t ADD twice bigint GENERATED ALWAYS AS (amount * 2) STORED;

== trigger
CREATE TRIGGER added AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION record_row();

== truncate
TRUNCATE t CASCADE;

== truncate of a partition | +ranges overtakes
TRUNCATE late;

== index of a partition | +ranges overtakes
CREATE INDEX ON late (amount);

== concurrent index of a partition | +ranges overtakes
CREATE INDEX CONCURRENTLY ON late (amount);

== key of a partition | +ranges overtakes
ALTER TABLE late ADD UNIQUE (account);

== deferred key of a partition | +ranges overtakes
ALTER TABLE late ADD UNIQUE (account) INITIALLY DEFERRED;

== trigger of a partition | +ranges overtakes
CREATE TRIGGER added AFTER INSERT OR UPDATE OR DELETE ON late FOR EACH ROW EXECUTE FUNCTION record_row();

== new partition | +ranges overtakes
CREATE TABLE middle PARTITION OF t FOR VALUES FROM ({rows}) TO (2 * {rows});
