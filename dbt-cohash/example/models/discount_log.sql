{{ config(materialized='incremental', distribution={'colocate_with': 'public.customers', 'by': 'customer_id'}) }}
select sale_id, customer_id, discount from {{ ref('discounts') }}
{% if is_incremental() %} where sale_id > (select max(sale_id) from {{ this }}) {% endif %}
