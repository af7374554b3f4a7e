-- Nothing is ever updated. An account's balance is in its last move, and advisory locks put the writers in order.
CREATE TABLE transactions (id bigserial PRIMARY KEY, reference text NOT NULL UNIQUE, postings jsonb NOT NULL, at timestamptz NOT NULL DEFAULT now());
CREATE TABLE moves (seq bigserial PRIMARY KEY, transaction bigint REFERENCES transactions, account text NOT NULL, asset text NOT NULL, amount numeric NOT NULL, balance numeric NOT NULL);
CREATE INDEX ON moves (account, asset, seq);

CREATE FUNCTION balance_of(p_account text, p_asset text) RETURNS numeric LANGUAGE sql STABLE
  AS $$ SELECT balance FROM moves WHERE account = p_account AND asset = p_asset ORDER BY seq DESC LIMIT 1 $$;
CREATE FUNCTION post(p_reference text, p_postings jsonb) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE posted bigint; leg record; after numeric;
BEGIN
  BEGIN
    INSERT INTO transactions (reference, postings) VALUES (p_reference, p_postings) RETURNING id INTO posted;
  EXCEPTION WHEN unique_violation THEN
    RETURN (SELECT id FROM transactions WHERE reference = p_reference);
  END;
  FOR leg IN SELECT * FROM jsonb_to_recordset(p_postings) AS (account text, asset text, amount numeric) ORDER BY hashtext(account) LOOP
    PERFORM pg_advisory_xact_lock(hashtext(leg.account));
    after := coalesce(balance_of(leg.account, leg.asset), 0) + leg.amount;
    IF after < 0 THEN RAISE EXCEPTION '% has too little', leg.account; END IF;
    INSERT INTO moves (transaction, account, asset, amount, balance) VALUES (posted, leg.account, leg.asset, leg.amount, after);
  END LOOP;
  RETURN posted;
END $$;

INSERT INTO moves (account, asset, amount, balance) SELECT 'users:' || n, 'EUR/2', 1000000000, 1000000000 FROM generate_series(1, :accounts) n;
