DROP TABLE IF EXISTS audit_accounts, audit_counters, audit_transfers, audit_claims, audit_tokens,
    audit_guards, audit_batches, audit_archive;

-- The padding spreads the rows over many pages, so that they split and small caches overflow.
CREATE TABLE audit_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), padding text);
CREATE TABLE audit_counters (id bigint PRIMARY KEY, tally bigint NOT NULL, padding text);
CREATE TABLE audit_guards (id bigint PRIMARY KEY, on_duty bigint NOT NULL, padding text);
CREATE TABLE audit_claims (key bigint PRIMARY KEY, operation bigint NOT NULL);
CREATE TABLE audit_batches (operation bigint, line bigint, PRIMARY KEY (operation, line));
CREATE TABLE audit_archive (id bigint PRIMARY KEY, padding text);
CREATE TABLE audit_tokens (id bigint PRIMARY KEY, token bigint NOT NULL UNIQUE, place bigint NOT NULL, padding text);
CREATE INDEX ON audit_tokens (place);
CREATE TABLE audit_transfers (
    id bigint PRIMARY KEY, src bigint NOT NULL, dst bigint NOT NULL, amount bigint NOT NULL,
    counter bigint NOT NULL, drawn bigserial
);
CREATE INDEX audit_by_src ON audit_transfers (src, id);

CREATE OR REPLACE FUNCTION audit_transfer(p_id bigint, p_src bigint, p_dst bigint, p_amount bigint, p_counter bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF p_src < p_dst THEN
        UPDATE audit_accounts SET balance = balance - p_amount WHERE id = p_src;
        UPDATE audit_accounts SET balance = balance + p_amount WHERE id = p_dst;
    ELSE
        UPDATE audit_accounts SET balance = balance + p_amount WHERE id = p_dst;
        UPDATE audit_accounts SET balance = balance - p_amount WHERE id = p_src;
    END IF;
    INSERT INTO audit_transfers VALUES (p_id, p_src, p_dst, p_amount, p_counter);
    UPDATE audit_counters SET tally = tally + 1 WHERE id = p_counter * 100;
END $$;
