# Value sets
