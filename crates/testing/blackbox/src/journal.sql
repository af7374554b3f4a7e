DROP TABLE IF EXISTS audit_postings, audit_entries, audit_outbox, audit_sent, audit_wallets;

CREATE TABLE audit_wallets (
    id bigint PRIMARY KEY, number text NOT NULL UNIQUE, balance bigint NOT NULL CHECK (balance >= 0),
    padding text, version bigint NOT NULL DEFAULT 0, sweeps bigint NOT NULL DEFAULT 0,
    touches bigint NOT NULL DEFAULT 0, updated_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE audit_postings (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, operation bigint NOT NULL UNIQUE,
    wallet bigint NOT NULL REFERENCES audit_wallets
);
CREATE TABLE audit_entries (
    wallet bigint, version bigint, operation bigint NOT NULL, balance bigint NOT NULL,
    id bigint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (wallet, version)
);
CREATE TABLE audit_outbox (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, job bigint NOT NULL);
-- Nothing here is unique, so that a job which is done twice shows.
CREATE TABLE audit_sent (job bigint NOT NULL, operation bigint NOT NULL);

-- Answers with the row as it found it.
CREATE OR REPLACE FUNCTION audit_enter(p_operation bigint, p_wallet bigint, p_amount bigint,
    OUT o_wallet bigint, OUT o_version bigint, OUT o_balance bigint, OUT o_sweeps bigint)
LANGUAGE plpgsql AS $$
DECLARE after audit_wallets;
BEGIN
    UPDATE audit_wallets SET balance = balance + p_amount, version = version + 1, updated_at = now()
        WHERE id = p_wallet RETURNING * INTO STRICT after;
    INSERT INTO audit_entries VALUES (p_wallet, after.version, p_operation, after.balance);
    o_wallet := p_wallet;
    o_version := after.version - 1;
    o_balance := after.balance - p_amount;
    o_sweeps := after.sweeps;
END $$;

-- Answers for the last of the three wallets.
CREATE OR REPLACE FUNCTION audit_post(p_operation bigint, p_a bigint, p_to_a bigint,
    p_b bigint, p_to_b bigint, p_c bigint, p_to_c bigint,
    OUT o_wallet bigint, OUT o_version bigint, OUT o_balance bigint, OUT o_sweeps bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_postings (operation, wallet) VALUES (p_operation, p_a) ON CONFLICT (operation) DO NOTHING;
    PERFORM audit_enter(p_operation, p_a, p_to_a), audit_enter(p_operation, p_b, p_to_b);
    SELECT * INTO o_wallet, o_version, o_balance, o_sweeps FROM audit_enter(p_operation, p_c, p_to_c);
END $$;

CREATE OR REPLACE FUNCTION audit_compute(p_operation bigint, p_wallet bigint, p_amount bigint,
    OUT o_wallet bigint, OUT o_version bigint, OUT o_balance bigint, OUT o_sweeps bigint)
LANGUAGE plpgsql AS $$
BEGIN
    SELECT id, version, balance, sweeps INTO STRICT o_wallet, o_version, o_balance, o_sweeps
        FROM audit_wallets WHERE id = p_wallet FOR NO KEY UPDATE;
    UPDATE audit_wallets SET balance = o_balance + p_amount, version = o_version + 1, updated_at = now()
        WHERE id = p_wallet;
    INSERT INTO audit_entries VALUES (p_wallet, o_version + 1, p_operation, o_balance + p_amount);
END $$;

CREATE OR REPLACE FUNCTION audit_post_computed(p_operation bigint, p_a bigint, p_to_a bigint,
    p_b bigint, p_to_b bigint, p_c bigint, p_to_c bigint,
    OUT o_wallet bigint, OUT o_version bigint, OUT o_balance bigint, OUT o_sweeps bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_postings (operation, wallet) VALUES (p_operation, p_a);
    PERFORM audit_compute(p_operation, p_a, p_to_a), audit_compute(p_operation, p_b, p_to_b);
    SELECT * INTO o_wallet, o_version, o_balance, o_sweeps FROM audit_compute(p_operation, p_c, p_to_c);
END $$;

CREATE OR REPLACE FUNCTION audit_post_listed(p_operation bigint, p_a bigint, p_to_a bigint,
    p_b bigint, p_to_b bigint, p_c bigint, p_to_c bigint,
    OUT o_wallet bigint, OUT o_version bigint, OUT o_balance bigint, OUT o_sweeps bigint)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM audit_wallets WHERE id IN (p_a, p_b, p_c) ORDER BY id FOR NO KEY UPDATE;
    SELECT * INTO o_wallet, o_version, o_balance, o_sweeps
        FROM audit_post(p_operation, p_a, p_to_a, p_b, p_to_b, p_c, p_to_c);
END $$;
