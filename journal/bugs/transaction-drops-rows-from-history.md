# Rows of one key leave only the last in its history

## How it showed
An independent test of import and export imported `a,booked,`, `a,loaded,` and `a,delivered,c/1`, whose last column was transactional. The history had one change.

## Cause
All three went in one transaction, which is one change to each entity.

## Fix
No transaction has a key twice.

## Test
`testing/interop/test_misread_files.py`, `test_every_row_of_a_transactional_attribute_is_in_the_history`.

## Cost
Each repeat of a key among such rows takes another round trip.
