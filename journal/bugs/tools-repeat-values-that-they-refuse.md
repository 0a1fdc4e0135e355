# Errors repeated a secret that was given as a host, a number or a file

Found by: a tester of the tools (a model).

## How it showed

`status --log SECRET`, `--memory SECRET`, `import --from SECRET` and `--flush=SECRET` each printed it. `export --to SECRET@HOST` wrote a file of that name.

## The cause

[Earlier fixes](tools-repeat-secrets-in-other-forms.md) hid only what looked like a secret.

## The fix

A value that cannot be parsed is never repeated: the error names its flag. Nor is the name of a file to read, unless that file or its directory exists. A target with `@` needs `./` before it, unless it ends in `.rdb`.
A value that is valid for its flag, such as a user's name or a directory to create, is used and shown as any other. An unknown subcommand is still named.

The cost: these errors say less. Two tests that expected the value now expect the flag.

## Test

`tests/test_secrets_in_errors.py`.
