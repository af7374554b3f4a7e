-- Double entry. The application only inserts; triggers keep the balances, and check each entry at its commit.
CREATE TABLE accounts (tenant int, id bigint, kind text NOT NULL, is_open boolean NOT NULL DEFAULT true, PRIMARY KEY (tenant, id));
CREATE TABLE balances (tenant int, account bigint, debits numeric NOT NULL DEFAULT 0, credits numeric NOT NULL DEFAULT 0, PRIMARY KEY (tenant, account));
CREATE TABLE entries (id bigserial PRIMARY KEY, tenant int NOT NULL, reference text NOT NULL, posted timestamptz NOT NULL DEFAULT now(), UNIQUE (tenant, reference));
CREATE TABLE lines (
  id bigserial PRIMARY KEY, entry bigint NOT NULL REFERENCES entries, tenant int NOT NULL, account bigint NOT NULL,
  side char(1) NOT NULL CHECK (side IN ('D', 'C')), amount numeric(20,4) NOT NULL CHECK (amount > 0), FOREIGN KEY (tenant, account) REFERENCES accounts);
CREATE INDEX ON lines (entry);
CREATE INDEX ON lines (tenant, account, id);

CREATE FUNCTION apply_line() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM accounts WHERE tenant = NEW.tenant AND id = NEW.account AND is_open) THEN
    RAISE EXCEPTION 'account % is closed', NEW.account;
  END IF;
  UPDATE balances SET debits = debits + CASE NEW.side WHEN 'D' THEN NEW.amount ELSE 0 END,
                      credits = credits + CASE NEW.side WHEN 'C' THEN NEW.amount ELSE 0 END
   WHERE tenant = NEW.tenant AND account = NEW.account;
  RETURN NULL;
END $$;
CREATE FUNCTION check_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT sum(CASE side WHEN 'D' THEN amount ELSE -amount END) FROM lines WHERE entry = NEW.entry) <> 0 THEN
    RAISE EXCEPTION 'entry % does not balance', NEW.entry;
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER apply_line AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION apply_line();
CREATE CONSTRAINT TRIGGER check_entry AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_entry();

INSERT INTO accounts SELECT 1, n, 'liability' FROM generate_series(1, :accounts) n;
INSERT INTO balances SELECT 1, n FROM generate_series(1, :accounts) n;
