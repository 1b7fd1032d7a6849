CREATE TABLE stores (
  store_id integer PRIMARY KEY,
  region text NOT NULL,
  store_format text NOT NULL,
  opened_date date NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE products (
  product_id integer PRIMARY KEY,
  product_name text NOT NULL,
  category text NOT NULL,
  brand text NOT NULL,
  list_price numeric(10,2) NOT NULL,
  unit_cost numeric(10,2) NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE promotions (
  promotion_id integer PRIMARY KEY,
  promotion_kind text NOT NULL
) DISTRIBUTED REPLICATED;

CREATE TABLE customers (
  customer_id bigint PRIMARY KEY,
  segment text NOT NULL,
  loyalty_tier text NOT NULL,
  signup_date date NOT NULL
) DISTRIBUTED BY (customer_id);

CREATE TABLE orders (
  order_id bigint PRIMARY KEY,
  customer_id bigint REFERENCES customers (customer_id),
  store_id integer NOT NULL REFERENCES stores (store_id),
  order_date date NOT NULL,
  channel text NOT NULL,
  status text NOT NULL
) COLOCATE WITH customers (customer_id) ON DELETE CASCADE;

CREATE TABLE line_items (
  order_id bigint NOT NULL REFERENCES orders (order_id),
  line_number integer NOT NULL,
  product_id integer NOT NULL REFERENCES products (product_id),
  promotion_id integer REFERENCES promotions (promotion_id),
  quantity integer NOT NULL,
  unit_price numeric(10,2) NOT NULL,
  discount numeric(3,2) NOT NULL,
  amount numeric(12,2) NOT NULL,
  PRIMARY KEY (order_id, line_number)
) COLOCATE WITH orders (order_id) ON DELETE CASCADE;

CREATE TABLE returns (
  order_id bigint NOT NULL REFERENCES orders (order_id),
  line_number integer NOT NULL,
  return_date date NOT NULL,
  reason text NOT NULL,
  refund_amount numeric(12,2) NOT NULL,
  PRIMARY KEY (order_id, line_number)
) COLOCATE WITH orders (order_id) ON DELETE CASCADE;
