BEGIN ISOLATION LEVEL REPEATABLE READ;
SET LOCAL lock_timeout = '5s';
SELECT round(:amount * (SELECT rate FROM rates WHERE base = d.currency AND quote = c.currency AND valid_from <= now() ORDER BY valid_from DESC LIMIT 1), 2) AS received
  FROM accounts d, accounts c
 WHERE d.number = 'AC:src' AND c.number = 'AC:dst' AND d.balance >= :amount AND NOT EXISTS (SELECT FROM sanctions WHERE customer IN (d.customer, c.customer)) \gset
UPDATE accounts SET balance = balance + CASE :low WHEN :src THEN -:amount ELSE :received END, last_used = now() WHERE number = 'AC:low';
UPDATE accounts SET balance = balance + CASE :high WHEN :src THEN -:amount ELSE :received END, last_used = now() WHERE number = 'AC:high';
INSERT INTO orders (debtor, creditor, sent, received) VALUES ('AC:src', 'AC:dst', :amount, :received);
COMMIT;
