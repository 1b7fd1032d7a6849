# An exchange kept omitting the only node that had its transaction's writes

Open.

- **Found by** a model, in a rehearsal of the independent check. 0.4.0 has it too.
- **Symptom.** A large `UPDATE` was staged on one replica while the other was down. That node restarted during a later join of the transaction, which then ran again until its deadline, on a healthy cluster.
- **Suspected cause,** by reading. A query omits every node that it has lost, as long as each partition has another replica in the placement. An unread partition changes nothing in that choice.
- **Failed attempt.** After a scan that left a partition unread, `QueryShuffles` forgot the loss of its omitted replicas. The script still logged "only 4 of 8 partitions were read completely" until its end, so that is not the whole cause. The change was not kept.
- **Test.** `exchange_omits_holder_of_staged_write.py`, which is expected to fail. Nothing is lost, and the repeated transaction commits.
