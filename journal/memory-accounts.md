# One memory hierarchy

## Problem

Exchanges, spilling operators and writers each need an account of their own inside a query: they must know what they hold, release it as a
whole, and ask for more without blocking an event loop. At 095798ba the pool was flat. Two further mechanisms imitated a hierarchy:
`ExecutionLimits` kept its own counter and a queue of scopes, and `ClientMemory` kept bytes per role for connections only. The pool knew no roles, so
ten queries of one role with 6% each made it revoke another role's single query of 41%.

## Options

None was timed: a charge takes one lock in every option, and operators charge only when an array doubles.

| Option | Outcome |
|---|---|
| A node for each role in the tree | Rejected. A role's node needs a lifetime (weak references or counting), and the total is needed only when a request has waited 0.25 s. The pool sums the roots by role then. |
| Parents that list their children | Rejected. An execution opens a child per unit, so the list would grow or need a removal on every close. A child points to its parent, and is closed if any ancestor is. |
| A fixed quota per role | Rejected. It refuses a lone large query on an idle process. Roles compete only when the pool is full. |
| One pseudo-role for work without a role | Rejected on reading: merges and encoded results of all queries would add up to the largest role, and `ResultMemory` does not react to a revocation. Each such account competes alone. |
| Always revoking from the role that holds the most (c139e164) | Wrong, as a reviewing model found by reading. Nine merges of 9.9% without a role compete singly, so a role with twenty queries of 0.5% was the largest, and lost them. A role now loses first only with over half of the pool. |

## Decision

`MemoryPool` is the process and the roles. `MemoryAccount` is a tree below it, whose root is the unit of revocation. `ExecutionLimits` is a child
account with a cancellation check, and lost its own bookkeeping.

## Not built yet

[Spilling](spilling.md) needed no flag: a spillable account overflows while a quarter of the pool is still free.

- **One root per query and process.** A query still has several roots on a node: its job, its held rows, each merge and each `ResultMemory`. A merge has
  no role, and a second waiter can revoke another query before a revoked one has released its bytes. They should become children of one root when a query runs as one execution.
- **The side budgets** that are shares of the heap outside the pool: fragments in `QueryService`, `BufferMemory`, `ScratchMemory`, `InboundBudget` and the
  role limit of `ClientMemory`. They, `HeapGuard` and `OutOfMemoryHandler` stay until a test shows that charged bytes match retained bytes.
