CREATE TABLE accounts (
  account_id bigint PRIMARY KEY,
  plan_name text
) DISTRIBUTED BY (account_id);

CREATE TABLE charges (
  charge_id bigint PRIMARY KEY,
  account_id bigint NOT NULL REFERENCES accounts (account_id),
  amount numeric(10,2) NOT NULL
) COLOCATE WITH accounts (account_id);
