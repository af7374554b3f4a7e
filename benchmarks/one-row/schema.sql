-- Every transaction records an entry, and adds 1 to the version of the one row of `hot`. Most also debit a cold account.
DROP TABLE IF EXISTS entries, children, triggered, numbered, accounts, hot CASCADE;
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE hot (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), version bigint NOT NULL);
CREATE TABLE entries (id bigserial PRIMARY KEY, account bigint NOT NULL, amount bigint NOT NULL, after bigint);
CREATE TABLE children (id bigserial PRIMARY KEY, account bigint NOT NULL, hot int NOT NULL REFERENCES hot);
CREATE TABLE triggered (id bigserial PRIMARY KEY, account bigint NOT NULL, amount bigint NOT NULL);
CREATE TABLE numbered (n bigint PRIMARY KEY, account bigint NOT NULL);
CREATE OR REPLACE FUNCTION keep_total() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE hot SET balance = balance + NEW.amount, version = version + 1 WHERE id = 1; RETURN NULL; END $$;
CREATE TRIGGER keep_total AFTER INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION keep_total();
-- pgbench repeats a transaction only after such an error.
CREATE OR REPLACE FUNCTION start_again() RETURNS void LANGUAGE plpgsql AS $$
BEGIN RAISE EXCEPTION 'the row has changed' USING ERRCODE = 'serialization_failure'; END $$;
CREATE VIEW records AS
    SELECT account FROM entries UNION ALL SELECT account FROM children
    UNION ALL SELECT account FROM triggered UNION ALL SELECT account FROM numbered;
INSERT INTO accounts SELECT n, 1000000000 FROM generate_series(1, :accounts) n;
INSERT INTO hot VALUES (1, 1000000000, 0);
