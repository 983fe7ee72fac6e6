# One flipped bit stops a shard on a real store

**Found by** a tester of 0.5.0, a model.

**How it showed.** After a bit had flipped on the disk of the embedded store or of MinIO, a restarted lake node could not load its shard. Nor could it when over 32 shared files were lost, or when a fresh file was damaged past its parity.

**Causes.** Parity and spares had been tested on stores that hand out damaged bytes, and real ones refuse them. The embedded store's refusal kept the bytes from parity. MinIO's looked like a passing failure, after which no spare was tried.
A lost file's spare was tried only if the file had room in a list of 32. And a file under a minute old had no second copy outside its writer's memory.

**Fix.** A reader asks the embedded store for unchecked bytes once that has refused a block. After any failure that outlasts the client's tries, it looks for a spare, for at most 2 s. A node lists up to 1,024 objects.
Every fresh file, part and shared file has [an early spare](../early-spares.md). Scrubbing and the check of a backup read a file without any of this help, so they still find the damage.

**Dropped.** Counting every 503 as throttling would make a reader wait 30 s for MinIO's damaged object. Only a 503 to `HEAD`, which can carry no code, now counts.
A flipped bit in a manifest could be found from its CRC-32, but heavier damage would then pass for one bit about once in 5,000 times.

**Cost.** A read of a file that has gone takes three more small requests. See the design for the spares.

**Tests.** Those in `lake/tests/lake/spares.rs`, `random_erasures_leave_no_trace_in_a_spare`, and in `lake/`: `stop_one_flipped_bit_on_the_embedded_stores_disk_stops_a_shard`, `stop_shard_never_turns_to_its_spare_when_minio_finds_damage`,
`stop_lost_shared_files_past_32_never_turn_to_their_spares` and `stop_fresh_file_damaged_past_its_parity_stops_other_apps_iceberg_and_erasures`.
