# Tools repeated secrets that were given in other forms

Found by: a tester of the connectors (a model).

## How it showed

Errors repeated `-aSECRET`, `HOST:PORT,password=...` and a secret that was given for a file's name. `export --to user:password@host:port` wrote a file of that name.

## The cause

[The first fix](tools-repeat-secrets.md) hid only the forms that it knew.

## The fix

A faulty address is shown only up to its port, a short flag by its letter, and a stray word not at all. A missing file of secrets is named only if its directory exists. Without `--follow`, `export` refuses a target that has the form of an address.
A second tester (a model) found more forms: `HOST:PORT:SECRET`, other marks behind the port, `password=` behind a host with no port, and a secret that starts with a slash. Those are now refused or hidden too. Two digits after a colon are taken for a time of day, as in `dump-09:30:00.rdb`, and `SECRET@HOST` with no port for a file's name.
A secret that is given as a whole address, or for any other file, cannot be told from one, so [such values are now left out too](tools-repeat-values-that-they-refuse.md).

## Test

`tests/test_secrets_in_errors.py`.
