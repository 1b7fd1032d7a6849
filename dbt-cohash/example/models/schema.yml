sources:
  - name: retail
    schema: public
    tables: [{ name: customers }, { name: sales }]

models:
  - name: discounts
    description: Each sale's discount from the list price
    columns:
      - name: sale_id
        data_tests: [unique, not_null]
      - name: discount
        description: Negative if over 100% of the list price was paid
        data_tests: [not_null]
  - name: category_revenue
    config:
      contract: { enforced: true }
    columns:
      - name: category
        data_type: text
        constraints: [{ type: primary_key }]
      - name: revenue
        data_type: numeric(18,2)

unit_tests:
  - name: shares_sum_to_one
    model: category_shares
    given:
      - input: ref('category_revenue')
        rows: [{ category: a, revenue: 1 }, { category: b, revenue: 3 }]
    expect:
      rows: [{ category: a, share: 0.25 }, { category: b, share: 0.75 }]
