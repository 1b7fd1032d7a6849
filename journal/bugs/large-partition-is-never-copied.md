# A large partition had to be verified within one request

- **Found by** a model, reading the code. It was not reproduced on processes, which takes a partition that the disk cannot read in 5 s.
- **Cause.** The first piece of an export verified the whole partition, inside a request whose timeout is 5 s. Each retry began again.
- **Fix.** The sender verifies a partition of over 64 MiB on its maintenance thread. The receiver verifies every byte before it
  publishes the copy, as before; the sender's check only makes it drop a damaged replica.
- **Test.** `LateDamageTest`.
- **Cost.** A damaged large replica may be sent, and refused, before its sender drops it.
