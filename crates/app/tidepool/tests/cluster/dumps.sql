-- What a dump must put in order, and spell with care. Names run against the order in which things are needed.
CREATE SCHEMA "odd ""schema";
CREATE EXTENSION citext SCHEMA public;
CREATE EXTENSION hstore SCHEMA "odd ""schema";
CREATE EXTENSION ltree SCHEMA public;
CREATE EXTENSION pg_trgm SCHEMA public;
CREATE EXTENSION btree_gist SCHEMA public;
SET search_path = own, public, "odd ""schema";

CREATE SEQUENCE z_numbers;
CREATE FUNCTION z_seven() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7';
CREATE COLLATION z_plain FROM "C";
CREATE TYPE z_mood AS ENUM ('calm', 'cross');
CREATE DOMAIN y_numbered AS bigint DEFAULT nextval('z_numbers');
CREATE DOMAIN y_lucky AS int DEFAULT z_seven() CHECK (VALUE <> z_seven() + 1);
CREATE DOMAIN x_sorted AS text COLLATE z_plain;
CREATE TYPE w_spans AS RANGE (subtype = int);
CREATE TYPE w_names AS RANGE (subtype = varchar);
CREATE TYPE w_words AS RANGE (subtype = text);
CREATE TYPE w_counts AS RANGE (subtype = bigint);
CREATE TABLE v_inner (n int, word text COLLATE z_plain);
CREATE TYPE t_holder AS (mood z_mood, spans w_spans, several w_spans_multirange);
CREATE DOMAIN s_spans AS w_spans;
CREATE TABLE r_outer (held t_holder, numbered y_numbered, lucky y_lucky, several w_spans_multirange);
INSERT INTO r_outer DEFAULT VALUES;
CREATE FUNCTION q_half(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n / 2';
CREATE FUNCTION p_counted() RETURNS bigint STABLE RETURN (SELECT count(*) FROM v_inner);
CREATE FUNCTION o_half(n int) RETURNS int IMMUTABLE RETURN q_half(n) + (ROW(n, '')::v_inner).n;
CREATE FUNCTION n_defaulted(n bigint DEFAULT p_counted(), lucky y_lucky DEFAULT 1) RETURNS y_lucky LANGUAGE sql AS 'SELECT lucky';
CREATE DOMAIN n_counted AS bigint DEFAULT p_counted();
CREATE TABLE m_counting (n n_counted);
CREATE FUNCTION m_step(total bigint, one v_inner) RETURNS bigint LANGUAGE sql AS 'SELECT total + one.n';
CREATE AGGREGATE l_total(v_inner) (sfunc = m_step, stype = bigint, initcond = '0');
CREATE TABLE k_parted (n int) PARTITION BY LIST (o_half(n));
CREATE TABLE j_part PARTITION OF k_parted DEFAULT;
CREATE TABLE i_computed (n int, half int GENERATED ALWAYS AS (o_half(n)) STORED, counted bigint DEFAULT n_defaulted());
INSERT INTO i_computed VALUES (4);
CREATE MATERIALIZED VIEW h_kept AS SELECT n, l_total(ROW(n, '')::v_inner) FROM i_computed GROUP BY 1;
CREATE MATERIALIZED VIEW g_kept_again AS TABLE h_kept;
CREATE TABLE f_keyed (id int PRIMARY KEY, name text);
INSERT INTO f_keyed VALUES (1, 'one');
CREATE VIEW e_grouped AS SELECT key, label FROM f_keyed AS it (key, label) GROUP BY key;
CREATE VIEW e_grouped_by_place AS SELECT id, name FROM f_keyed GROUP BY 1;
CREATE INDEX d_names ON f_keyed (name);
CREATE VIEW c_naming AS SELECT 'd_names'::regclass AS one, 'f_keyed_pkey'::regclass AS other;
CREATE PROCEDURE b_upsert() BEGIN ATOMIC INSERT INTO f_keyed VALUES (1) ON CONFLICT (id) DO NOTHING; END;

CREATE TABLE entries (debit int, credit int);
INSERT INTO entries VALUES (100, 7);
CREATE VIEW mirror (credit, debit) AS SELECT debit, credit FROM entries;
CREATE MATERIALIZED VIEW net (net) AS SELECT debit - credit FROM entries;
CREATE VIEW renamed AS SELECT * FROM entries UNION ALL VALUES (1, 2);
ALTER VIEW renamed RENAME debit TO amount;
CREATE VIEW listed (a, b) AS VALUES (1, 2);
CREATE VIEW whole (a) AS TABLE entries;

CREATE DOMAIN login AS citext CHECK (VALUE <> 'admin');
CREATE TABLE customers (
    name login CHECK (name NOT IN ('root', 'nobody')),
    country citext DEFAULT CASE WHEN 'a'::citext = 'A' THEN 'xx' END,
    plain text,
    is_listed bool GENERATED ALWAYS AS (country = 'kp') STORED,
    EXCLUDE USING btree (name WITH =)
);
INSERT INTO customers VALUES ('a', 'kp', 'KP'), ('B', 'KP', 'kp'), ('c', 'No', 'no');
CREATE UNIQUE INDEX ON customers (plain) WHERE country <> 'kP';
CREATE POLICY northern ON customers USING (country LIKE 'n%');
CREATE FUNCTION is_listed(country citext) RETURNS bool RETURN country = 'kp' OR country ~ '^ir';
CREATE VIEW compared AS
    SELECT name, country = 'KP' AS same, country = 'K' || 'P' AS as_text, country = ('K' || 'P')::citext AS joined,
        country IN ('KP', 'x') AS among, country NOT IN ('KP', plain) AS mixed, country = ANY (ARRAY['KP']::citext[]) AS any_of,
        name BETWEEN 'A' AND 'b' AS within, name NOT BETWEEN SYMMETRIC 'b' AND 'A' AS without,
        country LIKE 'k%' AS alike, country NOT ILIKE 'k_' ESCAPE '!' AS unlike, country !~ 'p' AS unmatched, country SIMILAR TO 'k_' AS similar_to,
        (country, plain) = ('KP', 'KP') AS pair, (country, name) > ('KP', 'A') AS later, (country, 1) IN (('KP', 1), ('x', 2)) AS pairs,
        country IN (SELECT 'NO'::citext) AS found, country NOT IN (SELECT 'NO'::citext) AS missing, name > ALL (SELECT 'A'::citext) AS above,
        NOT country = 'KP' IS TRUE AS negated, strpos(country, 'P') AS place, replace(country, 'K', '-') AS replaced, is_listed(country),
        ARRAY[country] && ARRAY['KP']::citext[] AS overlapping, country || '!' AS exclaimed
    FROM customers;
CREATE VIEW unqualified AS
    SELECT nullif(country, 'KP'), (SELECT (nullif(name, 'A'))::text) AS inner_name, coalesce(nullif(nullif(country, 'NO'), 'Kp'), '-') AS nested,
        country IS DISTINCT FROM 'KP' AS differs, nullif(name, 'A') IS NOT DISTINCT FROM nullif(country, 'Kp') AS both_null,
        (country, 1) IS NOT DISTINCT FROM ('Kp', 1) AS same_pair, country IS DISTINCT FROM NULL AS is_there,
        CASE country WHEN 'KP' THEN 1 WHEN (CASE name WHEN 'C' THEN 'NO' END)::citext THEN 2 END, CASE (name) WHEN 'b' THEN nullif(name, 'b') ELSE 'x' END AS bracketed
    FROM customers;
CREATE VIEW named_by_nullif AS SELECT it.nullif IS NULL AS is_null FROM (SELECT (nullif(country, 'KP'))::text FROM customers) it;
CREATE UNIQUE INDEX ON customers (nullif(name, 'A')) WHERE country IS DISTINCT FROM 'kP';
CREATE VIEW extremes AS SELECT min(name), max(name), count(*) FILTER (WHERE country = 'KP') FROM customers;
CREATE MATERIALIZED VIEW neighbours AS SELECT a.name, b.name AS other FROM customers a JOIN customers b ON a.country = b.country AND a.name < b.name;

CREATE TABLE cards (tags hstore CHECK (tags ? 'owner' AND tags -> 'owner' <> ''), path ltree, memo text);
INSERT INTO cards VALUES ('owner=>a, kind=>b', 'assets.cash', 'petty cash');
CREATE INDEX ON cards ((tags -> 'kind'));
CREATE VIEW tagged AS
    SELECT tags -> 'owner' || '!' AS owner, tags - 'kind'::text || 'x=>y'::hstore AS changed, %% tags AS flat, tags @> 'kind=>b' AS has, akeys(tags),
        path <@ 'assets' AS below, path ~ '*.cash' AS matched, path || 'box'::text AS longer, ARRAY[path] @> 'assets.cash.box'::ltree AS any_above,
        path = 'assets.cash' AS same, nlevel(path), memo % 'pety cash' AS alike, 1 - (memo <-> 'cash') < 0.9 AS far
    FROM cards;
