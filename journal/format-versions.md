# A version for each format, held by tracing its types

**The problem.** One byte, `FORMAT_VERSION`, stood for every format, and a comment asked for it to be raised. An independent
review found that it had stayed 3 through three changes of shape. The encoding is positional, so old checkpoints passed the
check, and the node then panicked. Raising it would not have been safe either: a store took another version for damage, and
was set aside; and a log whose first item had a new shape would have passed for a torn one.

**Versions.** There are [fourteen formats](../docs/internals/formats.md). Three *carry* others, and state their versions after their own: the
folder's stamp, a log file and the hello. So a folder is refused before any role has started, and a peer before any message.
Each role's files are checked too, since an archive on S3 or a copy in PostgreSQL has no stamp. We did not put a version on each
record: rulings must match byte for byte, and the hot path would pay for what a file or a connection can say once.

In the archive's manifest, which is JSON, the checksum depends on the shape. So a manifest with another number is damaged if
it has this version's checksum once the number is put right, and otherwise is another release's.

**Holding them.**

| option | why not, or why |
|---|---|
| golden samples written by hand | they miss what no sample reaches, which is how this began |
| a schema derived on every type | a second derive throughout the product, to be forgotten like the first rule |
| serde-reflection 0.6 | we read it, and did not try it. Each nested enum must be traced by itself, so private ones must be named; and it goes by bare names, of which we have duplicates (`Fence`, `Run`, `Result`) |
| **a tracer of our own** | chosen: one file, in a crate that only tests use. It finds nested enums by itself, and each walk leaves a sample |

Names are part of the description, since only a name shows that two fields of one type have changed places. The price is that
a rename fails the test too. What is laid out by hand is held by samples: each store is given one small log, and its rows or
files are recorded and read back. Those reach only what that log reaches, and change if a compressor's output does.

Five changes were planted, and each failed: two private fields swapped, two private variants swapped, a tag in a key-value row, the log's checksum, and a new
type that no format listed. By hand, a demo's nine folders from c448077 were refused, with every byte and time as before; and that build, given a
newer store, called it damaged and set it aside.

The golden files are in one crate, and not beside each type, so that recording builds one test. Crates show it their private
types through a generic function, which the product never instantiates.
