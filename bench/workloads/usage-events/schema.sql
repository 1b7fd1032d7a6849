CREATE TABLE sites (
  site_id integer PRIMARY KEY,
  city text NOT NULL,
  country text NOT NULL,
  capacity integer NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE services (
  service_code text PRIMARY KEY,
  family text NOT NULL,
  title text NOT NULL,
  base_rate numeric(10,4) NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE accounts (
  account_id bigint PRIMARY KEY,
  email text NOT NULL,
  postcode text NOT NULL,
  plan_name text NOT NULL,
  birth_date date,
  created_at timestamp NOT NULL,
  is_business boolean NOT NULL
) DISTRIBUTED BY (account_id);

CREATE TABLE sessions (
  session_id bigint PRIMARY KEY,
  account_id bigint NOT NULL REFERENCES accounts (account_id),
  site_id integer NOT NULL REFERENCES sites (site_id),
  started_at timestamp NOT NULL,
  ended_at timestamp,
  device text NOT NULL,
  rating smallint
) COLOCATE WITH accounts (account_id);

CREATE TABLE events (
  session_id bigint NOT NULL REFERENCES sessions (session_id),
  event_number integer NOT NULL,
  service_code text NOT NULL REFERENCES services (service_code),
  occurred_at timestamp NOT NULL,
  kind text NOT NULL,
  units integer NOT NULL,
  latency double precision NOT NULL,
  charge numeric(12,2) NOT NULL,
  rebate numeric(12,2),
  is_failed boolean NOT NULL,
  PRIMARY KEY (session_id, event_number)
) COLOCATE WITH sessions (session_id);
