-- What can be stored since formats 14 to 16, as far as the build knows it. newer-questions.sql asks about it.
CREATE SCHEMA newer;
SET search_path = newer, public;
CREATE TABLE payees (id int PRIMARY KEY, name citext, paid bigint DEFAULT 0 CHECK (paid >= 0));
CREATE UNIQUE INDEX by_spelling ON payees (name text_pattern_ops);
INSERT INTO payees VALUES (1, 'Ann'), (2, 'ANN');
CREATE VIEW shown WITH (security_barrier = on) AS SELECT id, name FROM payees;
CREATE ROLE analyst LOGIN;

-- This outlasts the power cut.
BEGIN;
UPDATE payees SET paid = paid + 25 WHERE id = 1;
INSERT INTO payees VALUES (3, 'Bob');
PREPARE TRANSACTION 'in doubt';

SELECT current_setting('tidepool.worker_limit', true) IS NOT NULL AS knows_format_16 \gset
\if :knows_format_16
ALTER ROLE analyst SET tidepool.increments = lazy;
ALTER ROLE analyst SET tidepool.worker_limit = 4;
ALTER ROLE analyst SET tidepool.work_mem_limit = '256MB';
ALTER SYSTEM SET tidepool.login_rules = $$
host all analyst 10.0.0.0/8 reject
host all all     all        scram-sha-256
$$;
\endif

-- A slot with unread changes, in a database without the load.
CREATE DATABASE followed;
\connect followed
CREATE TABLE rates (id int PRIMARY KEY, rate numeric);
SELECT FROM pg_create_logical_replication_slot('unread', 'test_decoding');
INSERT INTO rates VALUES (1, 1.5), (2, 2.5);
UPDATE rates SET rate = rate + 1 WHERE id = 1;
SET tidepool.transaction_memory = '1kB';
INSERT INTO rates SELECT n, n FROM generate_series(10, 99) n;
DELETE FROM rates WHERE id = 2;
