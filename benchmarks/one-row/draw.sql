\set a random(1, :accounts)
