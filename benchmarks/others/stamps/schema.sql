-- Keys that ascend with time, and the time of day on every row.
CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(20,2) NOT NULL CHECK (balance >= 0));
CREATE TABLE transfers (id uuid PRIMARY KEY DEFAULT uuidv7(), reference bigint NOT NULL UNIQUE, at timestamptz NOT NULL DEFAULT clock_timestamp());
CREATE TABLE entries (
  id uuid PRIMARY KEY DEFAULT uuidv7(), transfer uuid NOT NULL REFERENCES transfers, account bigint NOT NULL REFERENCES accounts,
  amount numeric(20,2) NOT NULL, at timestamptz NOT NULL DEFAULT clock_timestamp());
CREATE INDEX ON entries (account, at);

CREATE PROCEDURE pay(p_reference bigint, payer bigint, payee bigint, p_amount numeric) LANGUAGE plpgsql AS $$
DECLARE made uuid; gain_of_first numeric := CASE WHEN payer < payee THEN -p_amount ELSE p_amount END;
BEGIN
  UPDATE accounts SET balance = balance + gain_of_first WHERE id = least(payer, payee);
  UPDATE accounts SET balance = balance - gain_of_first WHERE id = greatest(payer, payee);
  INSERT INTO transfers (reference) VALUES (p_reference) RETURNING id INTO made;
  INSERT INTO entries (transfer, account, amount) VALUES (made, payer, -p_amount);
  INSERT INTO entries (transfer, account, amount) VALUES (made, payee, p_amount);
END $$;

INSERT INTO accounts SELECT n, 1000000000 FROM generate_series(1, :accounts) n;
