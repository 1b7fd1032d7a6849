CREATE TABLE products (
  product_id integer PRIMARY KEY,
  category text
) DISTRIBUTED REPLICATED;

CREATE TABLE list_prices (
  product_id integer REFERENCES products (product_id),
  valid_from date,
  list_price numeric(10,2),
  PRIMARY KEY (product_id, valid_from)
) DISTRIBUTED REPLICATED;

CREATE TABLE sales (
  customer_id bigint,
  sale_date date,
  product_id integer REFERENCES products (product_id),
  store_id integer,
  quantity integer,
  unit_price numeric(10,2)
) DISTRIBUTED BY (customer_id);

CREATE TABLE competitor_prices (
  product_id integer REFERENCES products (product_id),
  price_date date,
  competitor text,
  price numeric(10,2),
  PRIMARY KEY (product_id, price_date, competitor)
) DISTRIBUTED BY (product_id);

CREATE TABLE inventory (
  product_id integer REFERENCES products (product_id),
  stock_date date,
  store_id integer,
  units integer
) DISTRIBUTED BY (product_id);
