DROP TABLE IF EXISTS audit_deeds, audit_pairs, audit_keys, audit_queues, audit_jobs;

-- One row for each bump, turn and use of a key, so that the books say which of them committed.
CREATE TABLE audit_deeds (operation bigint PRIMARY KEY);
CREATE TABLE audit_pairs (id bigint PRIMARY KEY, tally bigint NOT NULL, padding text);
CREATE TABLE audit_keys (key bigint PRIMARY KEY, operation bigint NOT NULL, uses bigint NOT NULL);
CREATE TABLE audit_queues (id bigint PRIMARY KEY, turns bigint NOT NULL);
-- The primary key goes round a ring, and so returns to emptied leaves. The index only moves on.
CREATE TABLE audit_jobs (
    queue bigint, slot bigint, number bigint NOT NULL, label text NOT NULL, PRIMARY KEY (queue, slot)
);
CREATE INDEX ON audit_jobs (queue, number, label);

CREATE OR REPLACE FUNCTION audit_bump(p_id bigint, p_left bigint, p_right bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE audit_pairs SET tally = tally + 1 WHERE id = p_left;
    UPDATE audit_pairs SET tally = tally + 1 WHERE id = p_right;
    INSERT INTO audit_deeds VALUES (p_id);
END $$;

CREATE OR REPLACE FUNCTION audit_use_key(p_id bigint, p_key bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_deeds VALUES (p_id);
    INSERT INTO audit_keys VALUES (p_key, p_id, 1) ON CONFLICT DO NOTHING;
    IF FOUND THEN
        RETURN 1;
    END IF;
    UPDATE audit_keys SET uses = uses + 1 WHERE key = p_key;
    RETURN 0;
END $$;
