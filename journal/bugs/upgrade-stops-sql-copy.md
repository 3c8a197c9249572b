# An upgrade stopped a working SQL copy

An independent attempt to break the fixes of the clients and connectors found it. No release had it.

**How it showed.** A copy that 0.2.0 kept in `3pl`, or in `us-east` under a role that may create no schema, never opened again. SQL stayed at its last position.

The cause, the fix and the tests are those of [hyphen-in-schema-name](hyphen-in-schema-name.md).
