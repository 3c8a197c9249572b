# Revoking a misspelt name reported success

## Who found it
An independent trial by a new user.

## How it showed
`secrets revoke Depot-17` said "Done", and the leaked token of `depot-17` still worked.

## Cause
Nothing recorded who had been given tokens.

## Fix
Making a token adds its holder to `holders.txt` among the secrets. Revoking any other name exits with 1, and lists the holders. The name is revoked all the same, since the list lacks the tokens of earlier releases and of other copies of the folder.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_revoking_a_name_that_has_had_no_token_fails_and_lists_the_holders`, which failed first.

## Cost
`meridian token` now writes to the folder of secrets, the first time that it meets a holder.
