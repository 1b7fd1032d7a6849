{{ config(materialized='incremental', incremental_strategy='merge', unique_key='customer_id',
  distribution={'by': 'customer_id'}, on_schema_change='sync_all_columns') }}
select customer_id, sum(amount) as revenue
  {% if var('with_details', false) %}
    , {{ datediff('min(day)', 'max(day)', 'day') }} as active_days
    , {{ listagg('category', "'/'", 'order by sale_id') }} as categories
  {% endif %}
from {{ ref('discounts') }} group by customer_id
