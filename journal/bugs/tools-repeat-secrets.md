# Tools repeated passwords in their errors

Found by: a tester (a model), on the real system.

## How it showed

A server whose `AUTH` is renamed quotes its arguments, and `import`, `export` and `bench` printed that. A secret's file given as `--config` was printed as an unknown setting, `--secret=VALUE` as an unknown flag, and a URL with a password as a bad address.

## The cause

Errors quoted input that they did not understand, which is just where a secret lands by mistake.

## The fix

A server's answer is cut at its first quote. Replacing the password in it would not do, since the server cuts long ones short. A flag is shown without its value, an address with a scheme or a user not at all, and a setting's name only if the file has shown itself to be one of settings.

## Test

`tests/test_secrets_in_errors.py`.
