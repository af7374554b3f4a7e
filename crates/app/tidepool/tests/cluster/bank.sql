-- A database as it might have grown on PostgreSQL, to be moved in and out again.
CREATE SCHEMA ledger;
CREATE TYPE ledger.state AS ENUM ('open', 'frozen', 'closed');

CREATE TABLE ledger.customers (
    id      integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    "Name"  varchar(80) NOT NULL,
    email   text UNIQUE,
    born    date,
    joined  timestamp DEFAULT (now() AT TIME ZONE 'utc'),
    tags    text[] NOT NULL DEFAULT '{}',
    profile jsonb,
    photo   bytea
);
CREATE UNIQUE INDEX customers_by_email ON ledger.customers (lower(email));
COMMENT ON TABLE ledger.customers IS 'People, not companies';

CREATE TABLE ledger.accounts (
    id       bigserial PRIMARY KEY,
    customer integer NOT NULL REFERENCES ledger.customers ON DELETE CASCADE,
    state    ledger.state NOT NULL DEFAULT 'open',
    balance  numeric(14, 2) NOT NULL CHECK (balance >= 0),
    rate     double precision,
    term     interval,
    changes  integer NOT NULL DEFAULT 0
);
CREATE INDEX open_accounts ON ledger.accounts (customer, id DESC) WHERE state = 'open';

CREATE TABLE notes (request uuid, at timestamptz NOT NULL DEFAULT now(), note text);
CREATE TABLE empty (a integer, b integer, PRIMARY KEY (a, b));
CREATE SEQUENCE receipts START 1000 INCREMENT 10;

CREATE VIEW ledger.wealth AS
SELECT c."Name", sum(a.balance) AS total
FROM ledger.customers c JOIN ledger.accounts a ON a.customer = c.id GROUP BY c."Name";

CREATE FUNCTION ledger.count_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.changes := NEW.changes + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER counted BEFORE INSERT OR UPDATE ON ledger.accounts
FOR EACH ROW EXECUTE FUNCTION ledger.count_change();

CREATE FUNCTION ledger.balance_of(account bigint) RETURNS numeric LANGUAGE sql STABLE
AS 'SELECT balance FROM ledger.accounts WHERE id = account';

INSERT INTO ledger.customers ("Name", email, born, tags, profile, photo)
SELECT 'Zoë ' || n, 'c' || n || '@example.com', date '1970-01-01' + n, ARRAY['a b', n::text],
       jsonb_build_object('n', n, 'text', E'tab\there'), decode(md5(n::text), 'hex')
FROM generate_series(1, 500) n;
INSERT INTO ledger.accounts (customer, state, balance, rate, term)
SELECT 1 + n % 500, (ARRAY['open', 'frozen', 'closed'])[1 + n % 3]::ledger.state, n / 7.0,
       1.0::float8 / n, n * interval '1 day 1 second'
FROM generate_series(1, 5000) n;
INSERT INTO notes VALUES (gen_random_uuid(), '2001-02-03 04:05:06.789+02', E'two\nlines \\ here'),
                         (NULL, 'infinity', NULL), (NULL, 'infinity', NULL),
                         (NULL, '1999-12-31', repeat('long ', 5000));
SELECT nextval('receipts');

CREATE VIEW ledger.holdings AS
SELECT c.id, c.email, count(a.id) AS accounts
FROM ledger.customers c LEFT JOIN ledger.accounts a ON a.customer = c.id GROUP BY c.id;

-- A dump must keep the schema of a type that is called as a cast, and a body's order after its table.
CREATE TYPE mood AS ENUM ('calm');
CREATE TABLE moods (mood mood DEFAULT mood('calm'), name text COLLATE "POSIX") WITH (fillfactor = 70);
CREATE INDEX ON moods (name text_pattern_ops);
CREATE FUNCTION count_moods() RETURNS bigint RETURN (SELECT count(*) FROM moods);

-- A parent must come before its child, whose name sorts first.
CREATE TABLE notices (branch text COLLATE "de-x-icu", days integer NOT NULL CHECK (days > 0));
CREATE TABLE late_notices (fee numeric) INHERITS (notices);
INSERT INTO late_notices VALUES ('Öhringen', 3, 5);
ALTER TABLE notices ENABLE ROW LEVEL SECURITY;
CREATE POLICY soon ON notices AS RESTRICTIVE FOR UPDATE USING (days < 10) WITH CHECK (days < 20);
GRANT SELECT (branch) ON notices TO PUBLIC;
