snapshots:
  - name: customer_segments
    relation: source('retail', 'customers')
    config:
      unique_key: customer_id
      strategy: check
      check_cols: [segment]
      distribution: { by: customer_id }
