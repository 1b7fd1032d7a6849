{{ config(materialized='table', distribution='replicated', grants={'select': ['analysts']}) }}
select category, sum(amount)::numeric(18,2) as revenue from {{ ref('discounts') }} group by category
