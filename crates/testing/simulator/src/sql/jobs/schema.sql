CREATE TABLE pings (number bigint PRIMARY KEY);

-- The ledger. `balance` has an entry for every change, numbered by `version` without gaps.
-- `points` is changed by blind increments, on the same rows.
CREATE TABLE accounts (
    id         int PRIMARY KEY,
    number     int NOT NULL UNIQUE,
    balance    :amount NOT NULL CHECK (balance >= 0),
    points     :amount NOT NULL CHECK (points >= 0),
    version    bigint NOT NULL DEFAULT 0,
    updated_at timestamptz NOT NULL DEFAULT now()
) WITH (increments = :increments);

INSERT INTO accounts SELECT id, 1000 + id, :opening, :opening FROM generate_series(1, :accounts) id;

CREATE TABLE transfers (
    id      bigint GENERATED ALWAYS AS IDENTITY (CACHE :cache) PRIMARY KEY,
    request bigint NOT NULL UNIQUE,
    src     int NOT NULL REFERENCES accounts,
    dst     int NOT NULL REFERENCES accounts
);

CREATE TABLE entries (
    account int,
    version bigint,
    request bigint NOT NULL,
    amount  :amount NOT NULL,
    balance :amount NOT NULL,
    serial  bigint GENERATED ALWAYS AS IDENTITY (CACHE :cache),
    PRIMARY KEY (account, version)
);

CREATE TABLE outbox (id bigserial PRIMARY KEY, request bigint NOT NULL);

CREATE TABLE sent (delivery bigint PRIMARY KEY, request bigint NOT NULL);

CREATE FUNCTION enter(p_request bigint, p_account int, p_amount bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE new_version bigint; new_balance numeric;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, version = version + 1, updated_at = now()
        WHERE id = p_account RETURNING version, balance INTO STRICT new_version, new_balance;
    INSERT INTO entries VALUES (p_account, new_version, p_request, p_amount, new_balance);
    RETURN new_version;
END $$;

-- Accounts come in order, and the last is 0 if there is no fee. Returns the first one's version.
CREATE FUNCTION post(p_request bigint, a int, to_a bigint, b int, to_b bigint, c int, to_c bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE posted bigint; of_a bigint;
BEGIN
    INSERT INTO transfers (request, src, dst) VALUES (p_request, a, b)
        ON CONFLICT (request) DO NOTHING RETURNING id INTO posted;
    IF posted IS NULL THEN
        RETURN NULL;
    END IF;
    of_a := enter(p_request, a, to_a);
    PERFORM enter(p_request, b, to_b);
    IF c > 0 THEN
        PERFORM enter(p_request, c, to_c);
    END IF;
    RETURN of_a;
END $$;

CREATE FUNCTION compute(p_request bigint, p_account int, p_amount bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE old accounts;
BEGIN
    SELECT * INTO STRICT old FROM accounts WHERE id = p_account FOR NO KEY UPDATE;
    UPDATE accounts SET balance = old.balance + p_amount, version = old.version + 1, updated_at = now()
        WHERE id = p_account;
    INSERT INTO entries VALUES (p_account, old.version + 1, p_request, p_amount, old.balance + p_amount);
    RETURN old.version + 1;
END $$;

CREATE FUNCTION post_computed(p_request bigint, a int, to_a bigint, b int, to_b bigint, c int, to_c bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE of_a bigint;
BEGIN
    INSERT INTO transfers (request, src, dst) VALUES (p_request, a, b);
    of_a := compute(p_request, a, to_a);
    PERFORM compute(p_request, b, to_b);
    IF c > 0 THEN
        PERFORM compute(p_request, c, to_c);
    END IF;
    RETURN of_a;
END $$;

CREATE FUNCTION post_listed(p_request bigint, a int, to_a bigint, b int, to_b bigint, c int, to_c bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE of_b bigint; of_next bigint; entered int;
BEGIN
    PERFORM FROM accounts WHERE id IN (a, b, nullif(c, 0)) ORDER BY id FOR NO KEY UPDATE;
    -- A follower must see what its predecessor wrote.
    SELECT version INTO STRICT of_b FROM accounts WHERE id = b;
    SELECT count(*) INTO entered FROM entries WHERE account = b AND version = of_b;
    SELECT version INTO STRICT of_next FROM accounts WHERE id = a + 1;
    IF of_b > 0 AND entered = 0
        OR of_next > 0 AND NOT EXISTS (SELECT FROM entries WHERE account = a + 1 AND version = of_next) THEN
        RAISE 'an entry is missing';
    END IF;
    RETURN post(p_request, a, to_a, b, to_b, c, to_c);
END $$;

-- A join may lock in any order, so the first two accounts are locked beforehand.
CREATE FUNCTION post_joined(p_request bigint, a int, to_a bigint, b int, to_b bigint, c int, to_c bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE of_a bigint;
BEGIN
    SELECT version + 1 INTO STRICT of_a FROM accounts WHERE id = a FOR NO KEY UPDATE;
    PERFORM FROM accounts WHERE id = b FOR NO KEY UPDATE;
    WITH after AS (
        UPDATE accounts SET balance = balance + leg.amount, version = version + 1
        FROM (VALUES (a, to_a), (b, to_b), (c, to_c)) leg (account, amount)
        WHERE id = leg.account RETURNING id, version, leg.amount, balance)
    INSERT INTO entries SELECT id, version, p_request, amount, balance FROM after;
    INSERT INTO transfers (request, src, dst) VALUES (p_request, a, b);
    RETURN of_a;
END $$;

CREATE FUNCTION reward(p_request bigint, a int, to_a bigint, b int, to_b bigint, c int, to_c bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET points = points + to_a WHERE id = a;
    UPDATE accounts SET points = points + to_b WHERE id = b;
    IF c > 0 THEN
        UPDATE accounts SET points = points + to_c WHERE id = c;
    END IF;
    INSERT INTO transfers (request, src, dst) VALUES (p_request, a, b);
END $$;

CREATE FUNCTION turnover(int) RETURNS numeric LANGUAGE sql STABLE
AS 'SELECT coalesce(sum(amount), 0) FROM entries WHERE account = $1';

-- Customers and their cards: a foreign key, a unique index, a plain one, and a trigger's count.
CREATE TABLE customers (id int PRIMARY KEY, cards int NOT NULL DEFAULT 0);

CREATE TABLE cards (
    id       int PRIMARY KEY,
    customer int NOT NULL REFERENCES customers ON DELETE CASCADE,
    code     int NOT NULL UNIQUE,
    colour   int NOT NULL
);

CREATE INDEX cards_by_colour ON cards (colour);

CREATE FUNCTION count_cards() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN
        UPDATE customers SET cards = cards - 1 WHERE id = OLD.customer;
    END IF;
    IF TG_OP <> 'DELETE' THEN
        UPDATE customers SET cards = cards + 1 WHERE id = NEW.customer;
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER count_cards AFTER INSERT OR DELETE OR UPDATE OF customer ON cards
FOR EACH ROW EXECUTE FUNCTION count_cards();

INSERT INTO customers SELECT generate_series(1, :customers);

-- The legs of a booking add up to zero by the time that it commits.
CREATE TABLE legs (booking bigint, leg int, amount int NOT NULL, PRIMARY KEY (booking, leg));

CREATE FUNCTION check_booking() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(amount) FROM legs WHERE booking = NEW.booking) <> 0 THEN
        RAISE 'unbalanced';
    END IF;
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER check_booking AFTER INSERT ON legs DEFERRABLE INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION check_booking();

CREATE FUNCTION book(bigint, int, int) RETURNS int LANGUAGE sql
AS 'INSERT INTO legs VALUES ($1, $2, $3) RETURNING 1';

-- Nothing that is sent to these two is ever let in.
CREATE FUNCTION is_allowed(bigint) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 > 0';

CREATE TABLE postings (amount int CHECK (is_allowed(amount)), at timestamptz);

CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'closed'; END $$;

CREATE TRIGGER closed_period BEFORE INSERT ON postings
FOR EACH ROW WHEN (NEW.at < '2024-01-01') EXECUTE FUNCTION refuse();

CREATE TABLE rates (rate numeric UNIQUE DEFERRABLE);

INSERT INTO rates VALUES (1.1), (1.2);

-- No constraint guards these two. Advisory locks number the turns, and SERIALIZABLE keeps a doctor
-- on call.
CREATE TABLE turns (request bigint PRIMARY KEY, lock int NOT NULL, turn int NOT NULL);

CREATE TABLE doctors (id int PRIMARY KEY, on_call int NOT NULL);

INSERT INTO doctors VALUES (1, 1), (2, 1), (3, 1);

-- Filled by COPY, while the domain gets and loses a check.
CREATE DOMAIN weight AS int;

CREATE TABLE parcels (request bigint, line int, weight weight, PRIMARY KEY (request, line));

CREATE INDEX parcels_by_line ON parcels (line);

-- Prepared transactions lock it whole.
CREATE TABLE seals (id int);

CREATE TABLE funds (id int PRIMARY KEY, amount int NOT NULL CHECK (amount >= 0));

INSERT INTO funds VALUES (1, 1);
