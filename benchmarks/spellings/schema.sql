-- What the other spellings of a transfer need, beyond ../ledger/schema.sql.
CREATE OR REPLACE FUNCTION compute(p_account bigint, p_transfer bigint, p_amount numeric) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE old accounts;
BEGIN
    SELECT * INTO STRICT old FROM accounts WHERE id = p_account FOR NO KEY UPDATE;
    IF old.balance + p_amount < 0 THEN
        RAISE 'insufficient funds';
    END IF;
    UPDATE accounts SET balance = old.balance + p_amount, version = old.version + 1, updated_at = now() WHERE id = p_account;
    INSERT INTO entries VALUES (p_account, old.version + 1, p_transfer, p_amount, old.balance + p_amount);
END $$;

CREATE OR REPLACE FUNCTION post_computed(p_request uuid, p_src bigint, p_dst bigint, p_amount numeric,
                                         p_fee numeric, p_fee_account bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE posted bigint;
BEGIN
    INSERT INTO transfers (request, src, dst, amount, fee) VALUES (p_request, p_src, p_dst, p_amount, p_fee) RETURNING id INTO posted;
    IF p_src < p_dst THEN
        PERFORM compute(p_src, posted, -p_amount - p_fee), compute(p_dst, posted, p_amount);
    ELSE
        PERFORM compute(p_dst, posted, p_amount), compute(p_src, posted, -p_amount - p_fee);
    END IF;
    IF p_fee > 0 THEN
        PERFORM compute(p_fee_account, posted, p_fee);
    END IF;
    RETURN posted;
END $$;

CREATE OR REPLACE FUNCTION post_listed(p_request uuid, p_src bigint, p_dst bigint, p_amount numeric,
                                       p_fee numeric, p_fee_account bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM accounts WHERE id IN (p_src, p_dst, CASE WHEN p_fee > 0 THEN p_fee_account END) ORDER BY id FOR UPDATE;
    RETURN post(p_request, p_src, p_dst, p_amount, p_fee, p_fee_account);
END $$;
