select sale_id, customer_id, category, day, amount, list_price - amount as discount
from {{ source('retail', 'sales') }} join {{ ref('list_prices') }} using (product_id)
