CREATE TABLE account (id integer PRIMARY KEY, balance numeric(8, 2) NOT NULL CHECK (balance >= 0), touched integer DEFAULT 0);
CREATE TABLE audit (event text, account integer, change numeric);
INSERT INTO account VALUES (1, 100), (2, 50), (3, 0);

CREATE FUNCTION transfer(src integer, dst integer, amount numeric DEFAULT 1, OUT remaining numeric, OUT outcome text) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE account SET balance = balance - amount WHERE id = src RETURNING balance INTO STRICT remaining;
    UPDATE account SET balance = balance + amount WHERE id = dst;
    IF NOT FOUND THEN
        RAISE 'no account %', dst USING ERRCODE = 'P0404';
    END IF;
    outcome := 'done';
EXCEPTION
    WHEN check_violation THEN outcome := SQLSTATE;
    WHEN no_data_found THEN outcome := 'no source';
END $$;
SELECT * FROM transfer(1, 2, 10.005);
SELECT transfer(dst => 3, src => 1), (transfer(3, 1, 500)).outcome;
SELECT * FROM transfer(9, 1);
SELECT * FROM transfer(1, 9);
SELECT transfer(1);
TABLE account;

CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_WHEN = 'AFTER' THEN
        INSERT INTO audit VALUES (TG_OP, coalesce(NEW.id, OLD.id), coalesce(NEW.balance, 0) - coalesce(OLD.balance, 0));
    ELSIF NEW.id = 3 THEN
        RETURN NULL;
    ELSE
        NEW.touched := OLD.touched + TG_ARGV[0]::integer;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE UPDATE OF balance ON account FOR EACH ROW EXECUTE FUNCTION log_change(2);
CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON account FOR EACH ROW EXECUTE FUNCTION log_change();
UPDATE account SET balance = balance + 1 RETURNING *;
UPDATE account SET balance = balance + 1 WHERE id = 3;
INSERT INTO account VALUES (2, 5), (4, 5) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance RETURNING *;
DELETE FROM account WHERE id = 4;
TABLE audit;

CREATE FUNCTION schedule(principal numeric, months integer) RETURNS TABLE (month integer, owed numeric) LANGUAGE plpgsql STRICT AS $$
DECLARE
    rounded numeric(8, 1) := principal;
BEGIN
    FOR i IN 1..months LOOP
        CONTINUE WHEN i = 2;
        rounded := rounded * 1.015;
        month := i;
        owed := rounded;
        RETURN NEXT;
    END LOOP;
    RETURN QUERY EXECUTE format('SELECT -id, balance::numeric FROM %I WHERE id = $1', 'account') USING months;
END $$;
SELECT * FROM schedule(1000.55, 3);
SELECT id, s.* FROM account LEFT JOIN schedule(balance, nullif(id, 2)) AS s ON true;
SELECT schedule(1e7, 1);

CREATE FUNCTION richest(n integer) RETURNS SETOF account LANGUAGE sql STABLE AS $$ SELECT * FROM account ORDER BY balance DESC LIMIT n $$;
CREATE FUNCTION total(VARIADIC amounts numeric[]) RETURNS numeric LANGUAGE sql IMMUTABLE RETURN (SELECT sum(a) FROM unnest(amounts) AS a);
SELECT id FROM richest(2);
SELECT total(1, 2.5), total(VARIADIC '{4}');

CREATE PROCEDURE sweep(INOUT swept integer) LANGUAGE plpgsql AS $$
DECLARE
    next record;
BEGIN
    FOR next IN SELECT * FROM account ORDER BY id LOOP
        UPDATE account SET touched = -1 WHERE id = next.id;
        IF next.id = 2 THEN ROLLBACK; ELSE COMMIT; END IF;
        swept := swept + 1;
    END LOOP;
END $$;
CALL sweep(0);
TABLE account;
SELECT sweep(0);
DO $$ BEGIN ASSERT (SELECT count(*) FROM account) = 0; END $$;
DO $$ DECLARE n integer; BEGIN SELECT id INTO STRICT n FROM account; END $$;
DO $$ DECLARE n integer NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$;

PREPARE balance_of (integer) AS SELECT balance FROM account WHERE id = $1;
EXECUTE balance_of('1');
EXECUTE balance_of;
DEALLOCATE balance_of;
EXECUTE balance_of(1);
-- Aggregates that can't be defined.
CREATE FUNCTION lesser(int8, int8) RETURNS int8 LANGUAGE sql AS 'SELECT least($1, $2)';
CREATE AGGREGATE lowest(int4) (stype = int8, sfunc = lesser);
CREATE AGGREGATE lowest(int8) (stype = int8, sfunc = lesser, parallel = pear);
CREATE AGGREGATE lowest(int8) (stype = int8, sfunc = lesser, parallel = SAFE);
CREATE AGGREGATE moving(int8) (stype = int8, sfunc = lesser, mstype = int8, msfunc = lesser, minvfunc = int8mi);

-- Appending to an array changes no other variable, and a failure leaves it as it was.
CREATE FUNCTION appended() RETURNS text LANGUAGE plpgsql AS $$ DECLARE a int[] := '[0:0]={7}'; b int[]; n numeric(3,1)[] := '{}'; e int[] := '{}'; BEGIN FOR i IN 1..6 LOOP a := a || i; b := CASE WHEN i = 3 THEN a ELSE b END; a := array_append(a, nullif(i, 2)); a := a || ARRAY[i, cardinality(a)]; a := a || NULL::int[]; n := n || (i / 3.0); e := array_cat(e, e || i); BEGIN a := a || 1 / (i - 4); EXCEPTION WHEN division_by_zero THEN END; END LOOP; RETURN concat_ws(' ', a, b, n, e); END $$;
SELECT appended(), appended();
DO $$ DECLARE a int[] := '[2147483644:2147483644]={1}'; BEGIN FOR i IN 1..3 LOOP a := a || ARRAY[i, i]; END LOOP; END $$;
DO $$ DECLARE a int[] := '[2147483644:2147483644]={1}'; BEGIN FOR i IN 1..6 LOOP a := a || i; END LOOP; END $$;
