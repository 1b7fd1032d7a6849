select category, round(revenue / sum(revenue) over (), 2) as share from {{ ref('category_revenue') }}
