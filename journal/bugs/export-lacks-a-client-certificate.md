# An export could not reach a TLS Redis on its default settings

Found by: a review (by a model); a tester then showed it on the real system.

## How it showed

It ended with "certificate required".

## The cause

Only `import` had flags for a client certificate.

## The fix

Both commands declare them by one function.

## Test

`test_an_export_shows_a_certificate`.
