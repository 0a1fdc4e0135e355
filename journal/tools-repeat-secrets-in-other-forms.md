# Tools repeated secrets that were given in other forms

Found by: a tester of the connectors (a model).

## How it showed

Errors repeated `-aSECRET`, `HOST:PORT,password=...` and a secret that was given for a file's name. `export --to user:password@host:port` wrote a file of that name.

## The cause

[The first fix](tools-repeat-secrets.md) hid only the forms that it knew.

## The fix

A faulty address is shown only up to its port, a short flag by its letter, and a stray word not at all. A missing file of secrets is named only if its directory exists. Without `--follow`, `export` refuses a target that has the form of an address.
A secret that is given as a whole address, or for any other file, cannot be told from one.

## Test

`tests/test_secrets_in_errors.py`.
