-- What later versions of PostgreSQL added.
SELECT 1_000;
SELECT 0x1f;
SELECT 1e3, 'a1_b' AS a1_b;
SELECT to_bin(1), random_normal();
SELECT now() AT LOCAL;

SELECT upper('émile straße ÿ'), lower('ÉMILE İ'), initcap('élan o''néil-ångström'), 'MÜLLER' ILIKE '%mül%';
SELECT 'Zoë' ~ '^\w+$', 'ZOË' ~* '^[a-zë]+$', regexp_replace('Çà et 1à!', '[^[:alpha:]]', '', 'g'), 'é x' ~ '\mé\M';
SELECT hashtext(left('account 0123456789 abcdefghij', n)), hashtextextended(repeat('é', n), n - 3) FROM generate_series(0, 28) n;
SELECT n, generate_series(1, 2) FROM (VALUES (1), (2), (3)) AS v (n) LIMIT 3;

SELECT digest('a', 'sha1');
CREATE EXTENSION pgcrypto;
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
CREATE EXTENSION pgcrypto;
SELECT digest('a', name), hmac('a', repeat('key', 50), name) FROM unnest('{md5,sha1,SHA224,sha256,sha384,sha512}'::text[]) name;
SELECT digest('a', 'none');
SELECT length(gen_random_bytes(33)), uuid_generate_v5(uuid_ns_url(), 'a'), uuid_generate_v3(uuid_ns_x500(), 'a'), uuid_nil();
SELECT substr(uuid_generate_v1()::text, 15, 1), substr(uuid_generate_v4()::text, 15, 1);
CREATE TABLE payment (id uuid DEFAULT uuid_generate_v4(), key text PRIMARY KEY, tries int DEFAULT 1, batch bigint DEFAULT txid_current());
INSERT INTO payment (key) VALUES ('a'), ('b');
INSERT INTO payment (key) VALUES ('c'), ('a'), ('d') ON CONFLICT (key) DO UPDATE SET tries = 2 RETURNING key, xmax = 0 AS inserted;
SELECT count(DISTINCT id), count(DISTINCT batch) FROM payment;
DROP EXTENSION "uuid-ossp";
DROP EXTENSION "uuid-ossp", pgcrypto CASCADE;
INSERT INTO payment (key) VALUES ('e') RETURNING id;

CREATE TABLE account (id int PRIMARY KEY, owner int);
CREATE TABLE transfer (id int PRIMARY KEY, source int, target int, amount int);
CREATE INDEX ON transfer (source, amount);
CREATE INDEX ON transfer (target);
INSERT INTO account SELECT g, g % 7 FROM generate_series(1, 300) g;
INSERT INTO transfer SELECT g, nullif(g * g % 290, 4), g % 13, g % 100 FROM generate_series(1, 5000) g;
BEGIN;
DELETE FROM transfer WHERE id % 11 = 0;
INSERT INTO transfer VALUES (0, 299, 299, 1);
SELECT a.id, count(t.id), sum(amount) FROM account a LEFT JOIN transfer t ON t.source = a.id AND amount > 10 GROUP BY 1;
SELECT id FROM account a WHERE NOT EXISTS (SELECT FROM transfer WHERE source = a.id AND target <> 3);
SELECT id FROM transfer WHERE source = 1 OR target = 1;
SELECT id FROM transfer WHERE source IN (SELECT id FROM account WHERE owner = 1) ORDER BY source DESC, amount DESC, id DESC;
SELECT id FROM transfer WHERE (source, amount) IN ((1, 1), (9, 3), (1, 1));
UPDATE transfer SET amount = amount + 1, source = 2 WHERE source = 9 OR target = 2;
SELECT a.id, sum(amount) FROM account a JOIN transfer t ON a.id = t.source OR a.id = t.target WHERE a.id < 5 GROUP BY 1;
COMMIT;

CREATE PROCEDURE charge(INOUT amount int) LANGUAGE plpgsql AS $$ BEGIN amount := amount + 1; END $$;
CREATE FUNCTION first_owner() RETURNS int LANGUAGE plpgsql AS $$
DECLARE accounts CURSOR FOR SELECT * FROM account ORDER BY id;
BEGIN
  FOR each IN accounts LOOP
    CALL charge(each.owner);
    RETURN each.owner;
  END LOOP;
END $$;
SELECT first_owner();
DO $$
DECLARE accounts CURSOR FOR SELECT id FROM account WHERE id < 3 FOR UPDATE;
BEGIN
  FOR each IN accounts LOOP
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
    UPDATE account SET owner = length(current_setting('transaction_isolation')) WHERE id = each.id;
  END LOOP;
END $$;
SELECT * FROM account WHERE id < 4;

BEGIN;
DECLARE oldest CURSOR FOR SELECT owner FROM account WHERE id < 9 ORDER BY owner DESC, id FOR UPDATE;
FETCH 2 FROM oldest;
UPDATE account SET owner = -1 WHERE CURRENT OF oldest RETURNING *;
FETCH oldest;
DELETE FROM account WHERE CURRENT OF oldest RETURNING *;
SAVEPOINT before;
DELETE FROM transfer WHERE CURRENT OF oldest;
ROLLBACK TO before;
FETCH ALL FROM oldest;
DELETE FROM account WHERE CURRENT OF oldest;
ROLLBACK;
DO $$
DECLARE accounts CURSOR FOR SELECT id FROM account WHERE id < 30 FOR UPDATE;
BEGIN
  FOR each IN accounts LOOP
    UPDATE account SET owner = each.id * 2 WHERE CURRENT OF accounts;
  END LOOP;
END $$;
SELECT * FROM account WHERE id < 32;

CREATE VIEW small AS SELECT id, amount FROM transfer WHERE amount < 5 WITH CHECK OPTION;
INSERT INTO small VALUES (-1, 1) RETURNING *;
INSERT INTO small VALUES (-2, NULL);
UPDATE small SET amount = amount + 9 WHERE id = -1;
SELECT reloptions FROM pg_class WHERE oid = 'small'::regclass;
ALTER VIEW small RESET (check_option);
UPDATE small SET amount = amount + 9 WHERE id = -1;

-- Variables and columns of one name.
CREATE TABLE fees (id int PRIMARY KEY, amount numeric(8, 2), tags varchar(3)[], took interval);
INSERT INTO fees VALUES (1, 10, '{a}', '1 day'), (2, 20, NULL, '1 mon 3 hours'), (3, 30, '{}', '2 mons 1 second'), (4, 40, NULL, NULL);
CREATE FUNCTION doubled(amount numeric) RETURNS numeric LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN RETURN (SELECT amount * 2 + fees.amount FROM fees WHERE id = 1); END $$;
SELECT doubled(4);
CREATE FUNCTION second_of(record) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1.b; END $$;
CREATE TYPE forward AS (a int, b int);
CREATE TYPE backward AS (b int, a int);
SELECT second_of((1, 2)::forward);
SELECT second_of((3, 4)::backward);
DO $$ BEGIN RAISE statement_completion_unknown; EXCEPTION WHEN transaction_integrity_constraint_violation THEN NULL; END $$;

SELECT percentile_cont(ARRAY[0, 0.3, 0.5, 0.9]) WITHIN GROUP (ORDER BY took), percentile_cont(0.25) WITHIN GROUP (ORDER BY took DESC) FROM fees;
SELECT jsonb_populate_record(fees, '{"amount": 1.234, "tags": ["x", null, "a,b", 1], "other": 1}') FROM fees ORDER BY id;
SELECT (jsonb_populate_record(NULL::fees, '{"id": "7", "tags": "{p,q}", "took": null}')).*;
SELECT json_populate_record(fees, '{"id": null}'), jsonb_populate_record(fees, NULL), jsonb_populate_record(NULL::fees, NULL), jsonb_populate_record(NULL::fees, '{}') FROM fees WHERE id = 1;
SELECT jsonb_populate_record(NULL::fees, '[1]');
SELECT jsonb_populate_record(NULL::fees, '{"tags": ["long"]}');
SELECT jsonb_populate_record(NULL::fees, '{"tags": 1}');
SELECT * FROM jsonb_to_recordset('[{"a": [1, 2]}, {"a": []}, {"a": null}, {}]') AS x (a int[]);
SELECT id FROM (fees JOIN fees AS other USING (id)) AS joined FOR UPDATE OF joined;
SELECT fees.id FROM fees, (SELECT id FROM fees) AS other WHERE other.id = fees.id ORDER BY 1 FOR UPDATE OF fees FOR SHARE OF other;

CREATE FUNCTION add_fee(n int) RETURNS bigint BEGIN ATOMIC INSERT INTO fees (id) VALUES (n); UPDATE fees SET amount = doubled(1) WHERE fees.id = n; SELECT count(*) FROM fees; END;
SELECT add_fee(5);

SELECT ('x' || md5(n::text))::bit(64)::bigint, ('x' || md5(n::text))::bit(32)::int, ('x' || left(md5(n::text), n))::bit(31)::bigint FROM generate_series(1, 9) n;
SELECT ('x' || 'g')::bit(8)::int;
SELECT ('x' || 'f')::bit(33)::int;
SELECT to_timestamp('2024-01-02 03:04:05.1234', 'YYYY-MM-DD HH24:MI:SS.FF6'), to_timestamp('20240102 05.123', 'YYYYMMDD SS.FF3');
SELECT amount, template, to_number(amount, template)
FROM unnest(ARRAY['1,234.50', '$1,234.56', '-12', '12.5-', ' 7', '<3.25>', '+0.001']) amount,
    unnest(ARRAY['999G999D99', 'L9,999.99', 'S99999', '99999D9S', 'FM9,999,999.00', '9999.99MI', '9999.99PR']) template
ORDER BY 1, 2;
SELECT to_number('none', '999');
SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE;
SELECT current_setting('TimeZone'), timestamptz '2024-01-01 12:00Z';
SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE;
SHOW TimeZone;
SET TIME ZONE 5.75;
SELECT timestamptz '2024-01-01 12:00Z';
RESET TIME ZONE;
CREATE PROCEDURE idle() BEGIN ATOMIC END;
