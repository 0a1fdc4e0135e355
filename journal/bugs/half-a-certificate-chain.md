# A certificate file that was cut short came into force

Found by: a tester of the tools (a model), on the real system.

## How it showed

The file ended inside its intermediate certificate, as on a full disk. The node took it, and new clients failed verification.

## The cause

Any error behind the first certificate passed for the end of the file.

## The fix

Only OpenSSL's "no start line" does. A file that is cut between two certificates, or in the line that begins one, still looks whole.

## Test

`test_a_chain_of_certificates_that_is_cut_short_is_refused`.
