\set payer random(1, 150000)
\set payee random(150001, 300000)
\startpipeline
UPDATE wallets SET balance = balance - 1 WHERE id = :payer;
UPDATE wallets SET balance = balance + 1 WHERE id = :payee;
\endpipeline
