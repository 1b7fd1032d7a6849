CREATE TABLE suppliers (
  supplier_code text PRIMARY KEY,
  supplier_name text NOT NULL,
  country text,
  payment_days integer NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE products (
  product_id bigint PRIMARY KEY,
  sku text NOT NULL,
  product_name text NOT NULL,
  department text NOT NULL,
  category text NOT NULL,
  brand text,
  supplier_code text REFERENCES suppliers (supplier_code),
  sales_unit text NOT NULL,
  list_price numeric(12,2) NOT NULL,
  unit_cost numeric(14,4),
  launch_date date NOT NULL,
  is_private_label boolean NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE listings (
  sku text PRIMARY KEY,
  product_id bigint NOT NULL REFERENCES products (product_id),
  web_price numeric(12,2) NOT NULL,
  competitor_price numeric(12,2),
  rating numeric(2,1),
  status text NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE depots (
  depot_code text PRIMARY KEY,
  region text NOT NULL,
  price_zone integer NOT NULL,
  opening_date date NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE customers (
  customer_id bigint PRIMARY KEY,
  trade text,
  price_tier text NOT NULL,
  signup_date date NOT NULL
) DISTRIBUTED BY (customer_id);

CREATE TABLE orders (
  order_id bigint PRIMARY KEY,
  customer_id bigint REFERENCES customers (customer_id),
  depot_code text NOT NULL REFERENCES depots (depot_code),
  order_date date NOT NULL,
  channel text NOT NULL
) COLOCATE WITH customers (customer_id);

CREATE TABLE order_lines (
  order_id bigint NOT NULL REFERENCES orders (order_id),
  line_number integer NOT NULL,
  product_id bigint REFERENCES products (product_id),
  quantity numeric(12,3) NOT NULL,
  unit_price numeric(12,2) NOT NULL,
  discount_rate numeric(4,3),
  promotion_code text,
  PRIMARY KEY (order_id, line_number)
) COLOCATE WITH orders (order_id);

CREATE TABLE quotes (
  quote_id bigint PRIMARY KEY,
  customer_id bigint NOT NULL REFERENCES customers (customer_id),
  sku text NOT NULL REFERENCES listings (sku),
  quote_date date NOT NULL,
  quantity numeric(12,3) NOT NULL,
  quoted_price numeric(12,2) NOT NULL,
  is_accepted boolean
) COLOCATE WITH customers (customer_id);
