# SQLite's hooks in Rust

**Problem.** The system is written in Rust, but the hooks that our patches call had grown to 1,730 lines of C, compiled inside SQLite because
they need its private structures and its static functions.

**Options.** Only the last was built.

- `bindgen` needs libclang at build time. Its output could be committed, but it would hold every structure twice, as `SQLITE_DEBUG` changes them.
- `#[repr(C)]` copies by hand need every field that comes before one that we use, and invite a `&mut` to memory that SQLite also points to.
- A C function for each field costs a call for each read, also where keys are compared.
- One list of just the fields, calls and constants that the hooks use, with their offsets.

**Chosen.** The list is `sqlite/src/sys/bindings.rs`. The crate makes handles of it, which read and write one field at a time. The build script makes
C of it: an assertion of each size, offset, constant and field's type, and a one-line function for each static function, macro or bit-field. So a
SQLite that differs doesn't compile, and `scripts/sqlite-bindings.py` then fills the new numbers in. In C there remain the patches, their headers,
and the test of the stack's depth, which each allocation makes.

**How it was checked,** besides the comparisons with stock SQLite.

- `EXPLAIN` gave the same 2,686 instructions before and after, for 15 statements that pass the hooks, with and without a load.
- `sqlite/tests/out_of_memory.rs` fails each allocation of 13 such statements in turn. It found a bug that the C had too: with no memory to read
  a number of 48 bytes or more, a comparison of keys called them equal, and a range could end early. The statement now fails.
- `sqlite/tests/headers.rs` compares each hook's declaration with its definition, which no compiler does.
- The address sanitizer doesn't instrument Rust, so in that build a handle reports each field that it touches. The bytes of names and records
  aren't reported, and the sanitizer for undefined behaviour no longer sees the hooks.

**Cost.** These are millions of instructions by `callgrind`, in a throwaway program on a database in memory.

| Work | C | Rust |
| --- | --- | --- |
| 12,000 ordinary reads and writes, prepared once | 124.3 | 123.0 |
| Preparing 2,000 of those | 57.8 | 55.5 |
| 150,000 calls of functions | 131.2 | 130.7 |
| Preparing 600 statements on retyped and hidden columns | 44.2 | 43.4 |
| 5,000 inserts into two indexes of retyped columns | 90.5 | 89.9 |
| Comparing and summing 100,000 retyped values | 72.9 | 73.7 |

A plain translation cost 3% more for functions, 6% for the indexes and 10% for the sums, as GCC had inlined the hooks and what they call. So the
hooks now handle integers without calling back into SQLite, a seek calls the comparison of keys directly, and the crate is fully optimised as one
unit, in test builds too. The offsets are those of a 64-bit machine, so the build fails on any other.
