# A list of erasures with a byte-order mark was refused

**Found by** an independent trial as a new user.

**How it showed.** A file that a Windows tool had saved got "expected value at line 1 column 1".

**Cause.** The list's bytes went straight to the JSON parser.

**Fix.** It is decoded by the reader that `import` uses.

**Tests.** `test_a_list_is_read_as_windows_saves_it`, in `testing/interop/test_erasure_lists.py`.

**Cost.** None.
