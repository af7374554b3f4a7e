-- As a web framework's migrations make it: random keys, timestamps everywhere, and a history kept by triggers.
CREATE TABLE currencies (code char(3) PRIMARY KEY, digits int NOT NULL);
CREATE TABLE users (id uuid PRIMARY KEY, email varchar(255) NOT NULL UNIQUE, state varchar(20) NOT NULL DEFAULT 'active', deleted_at timestamp);
CREATE TABLE wallets (
  id uuid PRIMARY KEY, user_id uuid NOT NULL REFERENCES users, currency char(3) NOT NULL REFERENCES currencies,
  cents bigint NOT NULL CHECK (cents >= 0), lock_version int NOT NULL DEFAULT 0,
  created_at timestamp NOT NULL DEFAULT now(), updated_at timestamp NOT NULL DEFAULT now(), UNIQUE (user_id, currency));
CREATE TABLE payments (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(), token varchar(64) NOT NULL UNIQUE,
  payer_id uuid NOT NULL REFERENCES wallets, payee_id uuid NOT NULL REFERENCES wallets, cents bigint NOT NULL,
  state varchar(20) NOT NULL, metadata jsonb NOT NULL DEFAULT '{}',
  created_at timestamp NOT NULL DEFAULT now(), updated_at timestamp NOT NULL DEFAULT now());
CREATE INDEX ON payments (payer_id, created_at);
CREATE INDEX ON payments (payee_id, created_at);
CREATE INDEX ON payments (created_at) WHERE state = 'pending';
CREATE TABLE versions (id bigserial PRIMARY KEY, item_id uuid NOT NULL, changes jsonb NOT NULL, created_at timestamp NOT NULL DEFAULT now());
CREATE INDEX ON versions (item_id);

CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE FUNCTION keep_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO versions (item_id, changes) VALUES (NEW.id, jsonb_build_object('cents', jsonb_build_array(OLD.cents, NEW.cents)));
  RETURN NULL;
END $$;
CREATE TRIGGER touch BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON payments FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER keep_version AFTER UPDATE ON wallets FOR EACH ROW WHEN (OLD.cents <> NEW.cents) EXECUTE FUNCTION keep_version();

INSERT INTO currencies VALUES ('EUR', 2), ('JPY', 0);
INSERT INTO users SELECT md5(n::text)::uuid, n || '@example.com' FROM generate_series(1, :accounts) n;
INSERT INTO wallets SELECT md5('w' || n)::uuid, md5(n::text)::uuid, 'EUR', 1000000000 FROM generate_series(1, :accounts) n;
