ALTER TABLE fee_accounts SET (increments = deferred);
ALTER TABLE branches SET (increments = deferred);
