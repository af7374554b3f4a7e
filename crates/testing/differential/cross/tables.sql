== keyed | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));

== keyless
CREATE TABLE t ({columns});

== indexed | keyed four-trees
CREATE TABLE t ({columns}, PRIMARY KEY (id));
CREATE INDEX ON t (account) INCLUDE (amount);
CREATE INDEX ON t (amount DESC) WHERE amount % 2 = 0;
CREATE UNIQUE INDEX ON t ((-id));

== unique | keyed
CREATE TABLE t ({columns}, UNIQUE (id), UNIQUE (account, id));

== checked | keyed
CREATE DOMAIN positive AS bigint NOT NULL CHECK (VALUE > 0);
CREATE TABLE t (id int PRIMARY KEY, account int NOT NULL CHECK (account > 0), amount positive, note text NOT NULL);

== checked by a function | keyed
CREATE FUNCTION is_fit(anyelement) RETURNS bool LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS 'BEGIN RETURN $1 > 0; END';
CREATE TABLE t ({columns}, PRIMARY KEY (id), CHECK (is_fit(amount) AND is_fit(account)));

== generated | keyed
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE TABLE t ({columns}, PRIMARY KEY (id), state state DEFAULT 'shut', fee numeric(12, 2) GENERATED ALWAYS AS (amount / 3.0) STORED);
CREATE INDEX ON t (fee);

== defaults of the session | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id), branch text DEFAULT current_setting('app.branch'),
                is_stamped bool DEFAULT (pg_current_xact_id() IS NOT NULL));

== numbered | keyed -ddl -gaps
CREATE TABLE t ({columns}, UNIQUE (id), number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);

== child | keyed child
{accounts}
CREATE TABLE t ({columns}, PRIMARY KEY (id), FOREIGN KEY (account) REFERENCES accounts);

== deferred child | keyed child
{accounts}
CREATE TABLE t ({columns}, PRIMARY KEY (id), FOREIGN KEY (account) REFERENCES accounts INITIALLY DEFERRED);

== parent that cascades | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));
CREATE TABLE legs (id int PRIMARY KEY, entry int REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE);
CREATE TABLE memos (id int PRIMARY KEY, entry int REFERENCES t ON UPDATE SET NULL ON DELETE SET NULL);
CREATE INDEX ON legs (entry);
CREATE INDEX ON memos (entry);
{old rows}
INSERT INTO legs SELECT id, id FROM t;
INSERT INTO memos SELECT id, id FROM t WHERE id % 3 = 0;

== parent of one child | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));
CREATE TABLE legs (entry int PRIMARY KEY REFERENCES t);
{old rows}
INSERT INTO legs SELECT id FROM t WHERE id = 2 * {rows};

== its own parent | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id), head int GENERATED ALWAYS AS (2 * {rows} - abs(id) % 2) STORED REFERENCES t);
CREATE INDEX ON t (head);

== deferrable key
CREATE TABLE t ({columns}, UNIQUE (id) INITIALLY DEFERRED);

== exclusion
CREATE TABLE t ({columns}, EXCLUDE (id WITH =));

== trigger before | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));
{old rows}
CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF coalesce(NEW.account, OLD.account) % 11 = 5 THEN RETURN NULL; ELSIF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
    NEW.amount := NEW.amount * 2;
    RETURN NEW;
END $$;
CREATE TRIGGER adjust BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION adjust();

== trigger after | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));
{old rows}
-- Forced workers would be hired anew for each call.
CREATE FUNCTION see_last() RETURNS trigger LANGUAGE plpgsql SET max_parallel_workers_per_gather = 0 AS $$ BEGIN
    INSERT INTO log SELECT TG_OP, coalesce(NEW.id, OLD.id), sum(amount) FROM t WHERE id IN (2 * {rows} - 1, 2 * {rows});
    RETURN NULL;
END $$;
CREATE TRIGGER see_last AFTER INSERT OR UPDATE OF amount OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION see_last();

== deferred trigger | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));
{old rows}
CREATE CONSTRAINT TRIGGER record AFTER INSERT OR UPDATE OR DELETE ON t INITIALLY DEFERRED
FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION record_row();

== transition tables | keyed
CREATE TABLE t ({columns}, PRIMARY KEY (id));
{old rows}
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN INSERT INTO log SELECT TG_OP, count(*), sum(amount) FROM changed; RETURN NULL; END';
CREATE TRIGGER inserted AFTER INSERT ON t REFERENCING NEW TABLE changed EXECUTE FUNCTION total();
CREATE TRIGGER updated AFTER UPDATE ON t REFERENCING NEW TABLE changed EXECUTE FUNCTION total();
CREATE TRIGGER deleted AFTER DELETE ON t REFERENCING OLD TABLE changed EXECUTE FUNCTION total();

== ranges | keyed partitioned ranges
CREATE TABLE t ({columns}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF t FOR VALUES FROM (0) TO ({rows} / 2);
CREATE TABLE late PARTITION OF t DEFAULT;

== ranges of children | keyed partitioned ranges child
{accounts}
CREATE TABLE t ({columns}, PRIMARY KEY (id), FOREIGN KEY (account) REFERENCES accounts) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF t FOR VALUES FROM (0) TO ({rows} / 2);
CREATE TABLE late PARTITION OF t DEFAULT;
CREATE INDEX ON t (account);

== hashes | partitioned
CREATE TABLE t ({columns}) PARTITION BY HASH (amount);
CREATE TABLE one PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE other PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON t (id);

== policy | keyed clerk -copy -merge -build
CREATE TABLE t ({columns}, PRIMARY KEY (id));
ALTER TABLE t ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON t USING (id <> 2 * {rows} - 2 AND amount > 0 AND current_setting('app.branch') = 'north');
GRANT ALL ON SCHEMA {schema} TO clerk;
GRANT ALL ON ALL TABLES IN SCHEMA {schema} TO clerk;

== view | keyed -copy -merge -upsert -build -ddl -truncate
CREATE TABLE base ({columns}, PRIMARY KEY (id));
CREATE VIEW t AS SELECT * FROM base WHERE amount > 0 WITH CHECK OPTION;

== published | keyed slot
CREATE TABLE t ({columns}, PRIMARY KEY (id));
CREATE PUBLICATION {schema} FOR TABLE t;

== published without an identity | keyed slot -ddl
CREATE TABLE t ({columns}, UNIQUE (id));
CREATE PUBLICATION {schema} FOR TABLE t;

== temporary | keyed temporary -ddl
CREATE TEMPORARY TABLE t ({columns}, PRIMARY KEY (id));
CREATE INDEX ON t (amount);
