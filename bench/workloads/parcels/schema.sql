CREATE TABLE services (
  service_id smallint PRIMARY KEY,
  service_name text NOT NULL,
  service_family text NOT NULL,
  promised_days integer NOT NULL,
  minimum_charge numeric(8,2) NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE depots (
  depot_id integer PRIMARY KEY,
  depot_code varchar(8) NOT NULL,
  country text NOT NULL,
  area_type text NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE charge_types (
  charge_code varchar(4) PRIMARY KEY,
  description text NOT NULL,
  charge_group text NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE sales_reps (
  rep_id integer PRIMARY KEY,
  rep_name text NOT NULL,
  sales_team text NOT NULL,
  discount_authority numeric(3,2) NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE fuel_prices (
  week_start date PRIMARY KEY,
  diesel_price numeric(5,3) NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE proposed_rates (
  service_id smallint NOT NULL REFERENCES services (service_id),
  rate_zone smallint NOT NULL,
  base_rate numeric(8,2) NOT NULL,
  rate_per_kg numeric(6,2) NOT NULL,
  PRIMARY KEY (service_id, rate_zone)
) DISTRIBUTED REPLICATED;

CREATE TABLE shippers (
  shipper_id bigint PRIMARY KEY,
  company_name text NOT NULL,
  industry text,
  contract_type text NOT NULL,
  rep_id integer REFERENCES sales_reps (rep_id),
  contract_discount numeric(3,2) NOT NULL,
  committed_annual_spend numeric(12,2),
  opened_on date NOT NULL,
  renewal_on date
) DISTRIBUTED BY (shipper_id);

CREATE TABLE shipments (
  shipment_id bigint PRIMARY KEY,
  shipper_id bigint REFERENCES shippers (shipper_id),
  service_id smallint NOT NULL REFERENCES services (service_id),
  origin_depot_id integer NOT NULL REFERENCES depots (depot_id),
  destination_depot_id integer NOT NULL REFERENCES depots (depot_id),
  destination_postcode varchar(10) NOT NULL,
  rate_zone smallint NOT NULL,
  picked_up_at timestamp NOT NULL,
  delivered_at timestamp,
  actual_kg numeric(7,2) NOT NULL,
  volumetric_kg numeric(7,2),
  is_residential boolean NOT NULL,
  booking_channel text NOT NULL,
  customer_reference text,
  allocated_cost double precision NOT NULL
) COLOCATE WITH shippers (shipper_id);

CREATE TABLE charges (
  shipment_id bigint NOT NULL REFERENCES shipments (shipment_id),
  charge_number smallint NOT NULL,
  charge_code varchar(4) NOT NULL REFERENCES charge_types (charge_code),
  invoiced_on date NOT NULL,
  list_amount numeric(10,2) NOT NULL,
  net_amount numeric(10,2) NOT NULL,
  override_reason text,
  PRIMARY KEY (shipment_id, charge_number)
) COLOCATE WITH shipments (shipment_id);

CREATE TABLE disputes (
  dispute_id bigint PRIMARY KEY,
  shipment_id bigint NOT NULL REFERENCES shipments (shipment_id),
  raised_on date NOT NULL,
  closed_on date,
  claimed_amount numeric(10,2) NOT NULL,
  credited_amount numeric(10,2),
  customer_comment text NOT NULL
) COLOCATE WITH shipments (shipment_id);
