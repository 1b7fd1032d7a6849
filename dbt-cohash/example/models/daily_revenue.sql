{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key=['day', 'category'],
  distribution={'by': ['day', 'category']}) }}
select day, category, sum(amount) as revenue from {{ ref('discounts') }}
{% if is_incremental() %} where day > (select {{ dateadd('day', -1, 'max(day)') }} from {{ this }}) {% endif %}
group by day, category
