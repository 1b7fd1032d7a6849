CREATE TABLE branches (
  branch_id integer PRIMARY KEY,
  branch_name text NOT NULL,
  district text NOT NULL,
  region text NOT NULL,
  opened_on date NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE equipment_classes (
  class_id integer PRIMARY KEY,
  class_code varchar(10) NOT NULL,
  category text NOT NULL,
  power_source text,
  replacement_cost numeric(12,2) NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE book_rates (
  class_id integer NOT NULL REFERENCES equipment_classes (class_id),
  valid_from date NOT NULL,
  valid_until date NOT NULL,
  book_day_rate numeric(9,2) NOT NULL,
  floor_day_rate numeric(9,2) NOT NULL,
  PRIMARY KEY (class_id, valid_from)
) DISTRIBUTED REPLICATED;

CREATE TABLE accounts (
  account_id bigint PRIMARY KEY,
  account_name text NOT NULL,
  trade text,
  price_tier text NOT NULL,
  home_branch_id integer NOT NULL REFERENCES branches (branch_id),
  credit_limit numeric(12,2),
  opened_on date NOT NULL
) DISTRIBUTED BY (account_id);

CREATE TABLE contracts (
  contract_id bigint PRIMARY KEY,
  account_id bigint NOT NULL REFERENCES accounts (account_id),
  branch_id integer NOT NULL REFERENCES branches (branch_id),
  starts_on date NOT NULL,
  booked_at timestamp NOT NULL,
  channel text NOT NULL,
  job_site text,
  has_damage_waiver boolean NOT NULL,
  delivery_miles double precision,
  delivery_fee numeric(8,2) NOT NULL
) COLOCATE WITH accounts (account_id);

CREATE TABLE rental_lines (
  contract_id bigint NOT NULL REFERENCES contracts (contract_id),
  line_number smallint NOT NULL,
  class_id integer NOT NULL REFERENCES equipment_classes (class_id),
  asset_number bigint NOT NULL,
  out_on date NOT NULL,
  returned_on date,
  quantity integer NOT NULL,
  billed_days integer NOT NULL,
  list_day_rate numeric(9,2) NOT NULL,
  day_rate numeric(9,2) NOT NULL,
  revenue numeric(14,2) NOT NULL,
  ownership_cost numeric(14,2) NOT NULL,
  meter_hours real,
  override_reason text,
  PRIMARY KEY (contract_id, line_number)
) COLOCATE WITH contracts (contract_id);

CREATE TABLE credit_notes (
  credit_note_id bigint PRIMARY KEY,
  contract_id bigint NOT NULL REFERENCES contracts (contract_id),
  issued_on date NOT NULL,
  amount numeric(12,2) NOT NULL,
  remark text NOT NULL
) COLOCATE WITH contracts (contract_id);
