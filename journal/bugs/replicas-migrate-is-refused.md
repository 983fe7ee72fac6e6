# A libSQL replica's `migrate()` is refused

**Found by** an independent tester, which was a model. 0.4.0 refuses it with the same error. It is **still open**, and `stop_replicas_migrate_is_told_to_use_migrate` is marked.

The client sends `PRAGMA foreign_keys = off` in a request that closes its stream, and then its transaction in another. By `hrana/stream.rs` in libSQL 0.10.1, it drops
its baton after a close, whatever the reply has. To ignore the pragma would let a table's rebuild delete its children. A `base_url` that carries the setting was not tried.
Run migrations through a client with no local file.
