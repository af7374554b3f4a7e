-- Every type in a column, as a key, and with its modifier.
CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy');
CREATE TABLE everything (
    id integer PRIMARY KEY, small smallint, price numeric(8, 2), exact numeric, single real,
    double float8, code char(3), label varchar(5), day date, clock time(0), local timestamp(3),
    instant timestamptz, span interval, token uuid, blob bytea, raw json, document jsonb,
    feeling mood, numbers integer[], words varchar(3)[], feelings mood[]
);
INSERT INTO everything VALUES
    (1, 1, 12.345, 1.10, 0.1, 0.1, 'a', 'abc  ', '2027-02-28', '12:00:00.6', '2027-01-01 00:00:00.12345',
     '2027-06-01 12:00+02', '1 mon', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x00ff', '{"b":1,  "a":2}',
     '{"b":1,  "a":2}', 'happy', '{1,NULL}', '{ab}', '{ok,sad}'),
    (2, -1, -0.005, 1e50, 'NaN', '-0', 'abc   ', 'hello   ', '-infinity', '24:00', 'epoch',
     'infinity', '30 days', NULL, '', 'null', '[]', 'sad', '{}', '{}', '{}');
INSERT INTO everything (id) VALUES (3);
SELECT * FROM everything ORDER BY id;
SELECT to_jsonb(e), e::text FROM everything AS e ORDER BY id;
COPY everything TO STDOUT;
COPY everything TO STDOUT (FORMAT csv, HEADER);
INSERT INTO everything (id, price) VALUES (4, 999999.995);
INSERT INTO everything (id, label) VALUES (4, 'too long');
INSERT INTO everything (id, words) VALUES (4, '{long}');
INSERT INTO everything (id, small) VALUES (4, 32768);
INSERT INTO everything (id, feeling) VALUES (4, 'angry');
INSERT INTO everything (id, feeling) VALUES (4, 'ok'::text);
INSERT INTO everything (id, day) VALUES (4, 5);
INSERT INTO everything (id, label, small, day) VALUES (4, 12.5, 2.5, timestamp '2027-01-01 23:00') RETURNING label, small, day;
UPDATE everything SET price = price * 1.005, exact = exact + 0.001, span = span * 1.5 RETURNING price, exact, span;
UPDATE everything SET price = price + 0.004 WHERE id = 1;
UPDATE everything SET price = price + 999999 WHERE id = 1;
UPDATE everything SET exact = exact + 0.00001 WHERE id = 1;
UPDATE everything SET small = small + 32767 WHERE id = 1;
UPDATE everything SET small = small + 0.6 WHERE id = 1;
UPDATE everything SET small = small + 1 WHERE id = 3;
SELECT id, price, exact, small FROM everything ORDER BY id;
UPDATE everything SET numbers[4] = 7 WHERE id = 1 RETURNING numbers;
SELECT id FROM everything WHERE code = 'a ' AND label = 'abc  ' AND code LIKE 'a__';
SELECT id FROM everything WHERE span = '720 hours' OR double = 0 ORDER BY id;
SELECT feeling, count(*) FROM everything WHERE feeling > 'sad' OR feeling IS NULL GROUP BY 1 ORDER BY 1;
SELECT min(feeling), max(feeling), array_agg(feeling ORDER BY feeling) FROM everything;
SELECT id FROM everything WHERE 'ok' = ANY(feelings);
SELECT enum_range(NULL::mood), enum_first(NULL::mood), enum_last(NULL::mood), enum_range('ok'::mood, NULL);
SELECT 'ok'::mood::text, 'ok'::text::mood, pg_typeof('ok'::mood), 'ok'::mood || '!';
SELECT 'ok'::mood = 'ok'::text;
ALTER TYPE mood ADD VALUE 'fine' AFTER 'ok';
SELECT 'fine'::mood BETWEEN 'ok' AND 'happy', feeling FROM everything ORDER BY feeling;
SELECT DISTINCT raw FROM everything;
SELECT id FROM everything ORDER BY raw;
SELECT raw FROM everything UNION SELECT raw FROM everything;
CREATE INDEX ON everything (raw);

CREATE TABLE by_number (key numeric PRIMARY KEY, note text);
INSERT INTO by_number VALUES (1.0, 'one'), (-2.5, 'negative'), ('NaN', 'nan'), (1e30, 'huge');
INSERT INTO by_number VALUES (1.00, 'again');
SELECT * FROM by_number WHERE key = 1;
SELECT * FROM by_number WHERE key > -3 ORDER BY key DESC;
SELECT * FROM by_number WHERE key = 1::float8;
CREATE TABLE by_code (code char(4) PRIMARY KEY, label varchar(4) UNIQUE, at timestamptz UNIQUE, single real UNIQUE);
INSERT INTO by_code VALUES ('a', 'a', '2027-01-01', 0.1), ('ab', 'a ', '2027-01-01 12:00', 0.5);
INSERT INTO by_code VALUES ('a  ', 'b');
SELECT * FROM by_code WHERE code = 'a';
SELECT * FROM by_code WHERE code = 'a  '::text;
SELECT * FROM by_code WHERE code = 'a  '::varchar;
SELECT * FROM by_code WHERE label = 'a'::char(2) ORDER BY code;
SELECT * FROM by_code WHERE label = 'much too long';
SELECT * FROM by_code WHERE at = date '2027-01-01';
SELECT * FROM by_code WHERE at::date = '2027-01-01' ORDER BY code;
SELECT * FROM by_code WHERE single IN (0.1, 0.5) ORDER BY code;
SELECT * FROM by_code WHERE single = 0.1;

-- Values longer than a page.
CREATE TABLE long_values (id integer PRIMARY KEY, body text, document jsonb);
INSERT INTO long_values SELECT g, repeat(md5(g::text), 1000 * g), (SELECT jsonb_agg(h) FROM generate_series(1, 5000) AS h) FROM generate_series(1, 4) AS g;
UPDATE long_values SET body = body || body WHERE id = 2;
SELECT id, length(body), md5(body), document -> -1 FROM long_values ORDER BY id;

-- Time zones.
SET TimeZone = 'America/New_York';
SELECT timestamptz '2027-03-14 02:30', timestamptz '2027-11-07 01:30', timestamptz '1800-01-01';
SELECT timestamptz '2027-03-13 12:00' + interval '1 day', timestamptz '2027-03-13 12:00' + interval '24 hours';
SELECT instant, instant::date, to_json(instant) FROM everything ORDER BY id;
SET TIME ZONE -7;
SHOW TimeZone;
SELECT timestamptz '2027-01-01 00:00Z';
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT timestamptz '2027-01-01 00:00Z';
SET TimeZone = 'Nowhere/Land';
SET TimeZone = 'utc';
SHOW TimeZone;
SELECT now() = current_timestamp, current_date = now()::date, localtimestamp = now()::timestamp, 'today'::date = current_date;
SELECT pg_typeof(current_timestamp(0)), pg_typeof(localtime), pg_typeof(gen_random_uuid()), random() < 1;

-- Literals, and the names that columns get.
SELECT 1, 2147483648, 9223372036854775808, -2147483648, 1.0, 1e2, 'a', NULL, true, E'\n\x41', U&'\00e9', $$it's$$;
SELECT 1::text, '1'::int, CAST(1 AS double precision), abs(1), CASE WHEN true THEN 1 END, ARRAY[1], ROW(1), (SELECT 1 AS x), EXISTS (SELECT), coalesce(1), (ARRAY[1])[1];
SELECT 'int4'::regtype, 'everything'::regclass, 'timestamp with time zone[]'::regtype::oid, 25::regtype;
SELECT concat_ws('-', VARIADIC ARRAY[1, 2]), format('%s %s', VARIADIC ARRAY['a', 'b']), make_interval(mins => 5);
SELECT 'a' < 'B' COLLATE "C", ARRAY[]::text[], '{1,2}'::int[] || 3;
SELECT ARRAY[];
SELECT int2send(1::int2), int4send(-2), int8send(3), numeric_send(1.50), uuid_send('6ba7b810-9dad-11d1-80b4-00c04fd430c8'), timestamptz_send('2020-01-01Z');
SELECT array_append(ARRAY['a']::anycompatiblearray, 'b'), ARRAY[1]::anyarray, 1::anyelement + 1;
SELECT 1::anyarray;
