# Other nodes served a SQL node's password

## How it showed
An independent test of PostgreSQL and S3 noticed that only the SQL node refused a password in its URL. The others started from that file, and would serve it at `/admin/configuration`.

## Cause
The check was made where the database is opened.

## Fix
A cluster file with such a password is refused wherever it is read, so the password reaches no node, log or endpoint.
A configuration that 0.2.0 has already committed must still open, and is served as it is. So the changelog says to change any password that was ever in the file.

## Test
`test_no_node_starts_from_a_file_with_another_nodes_password`, in `testing/interop/test_privacy.py`.

## Cost
Such a file must be corrected before the upgrade.
