# The loader guessed a local time that occurs twice

- **Found by** a model, testing independently.
- **Symptom.** Under `--time-zone Europe/Paris`, both rows of 2024-10-27 02:00 became 01:00 UTC. A `timestamp` column refused the summer offset of that hour.
- **Cause.** The loader left the choice to the rule of `COPY`.
- **Fix.** A `timestamptz` value without an offset is refused if the zone repeats or skips it. A `timestamp` column accepts either offset of the zone.
- **Tests.** The script `loader_guesses_repeated_local_time.py`, and `FileLoaderTest`.
- **Cost.** With a zone that changes its offset, each such value is parsed twice.
