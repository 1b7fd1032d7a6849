# Windows without a sort

## Problem
Three window queries were 13% of the pricing mix's CPU with split keys. In `repurchase_price_ratio`, numbering the partitions in a hash table took 26%, sorting 12%,
and copying and gathering 64-bit columns 11%. A prototype outside the product took 2.7 ns a line against 22.
