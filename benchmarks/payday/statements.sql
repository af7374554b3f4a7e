BEGIN;
\if :src < :dst
UPDATE accounts SET balance = balance - :debit WHERE id = :src;
UPDATE accounts SET balance = balance + :amount WHERE id = :dst;
\else
UPDATE accounts SET balance = balance + :amount WHERE id = :dst;
UPDATE accounts SET balance = balance - :debit WHERE id = :src;
\endif
INSERT INTO transfers (src, dst, amount, fee, branch) VALUES (:src, :dst, :amount, :fee, :branch);
\if :fee > 0
UPDATE fee_accounts SET balance = balance + :fee WHERE id = :fee_account;
\elif :branch > 0
UPDATE branches SET total = total + :amount WHERE id = :branch;
\endif
COMMIT;
