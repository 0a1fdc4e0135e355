# How members prove the secret

**The problem.** Members and admin commands must prove one shared secret, and their traffic holds all the data. The
secret must change without downtime, and the simulator should run the same code.

| Option | Why not |
| --- | --- |
| A challenge and an HMAC in our own greeting | It proves the peer but leaves the stream open to reading and splicing, and is a protocol of our own to get wrong. |
| Certificates from a private authority | An operator must run that authority, name 1,000 machines and renew in time. Expiry becomes a way to lose the cluster. |
| A self-signed certificate whose key is derived from the secret | It works, but costs signatures in every handshake, and rotation needs a list of trusted keys anyway. |
| **TLS 1.3 with an external pre-shared key** | Chosen. It is mutual, has forward secrecy, and the client names its key, so a server can accept several. |

Only the last was built. Its weakness is that a recorded handshake allows guessing offline, so short secrets are refused.

**Rotation** falls out of the file having several lines: connect with the first, accept all. We first thought to leave open
connections alone when a secret is removed. But links live for months, so removing a leaked secret would then have
revoked nothing. They are closed instead, and `test_the_secret_rotates_under_load` sees no error and no lost client.

**It is a decorator of `io::Network`,** with OpenSSL reading from and writing to the inner socket's buffers. So the wire
protocol knows nothing of it, the same class serves clients with a certificate, and its tests run on the simulated
network, which splits records anywhere.

**A mismatch is the commonest mistake,** and OpenSSL's "wrong version number" does not say which side lacks the flag. Each
side therefore recognises the other's first bytes, and answers in a form that the other can name.

## Stray lines

Any one-word line of the password file was an administrator's password, `[users]` included. Beside named users, no rule on
a word's shape can tell `users2024` from a password, so that mix is refused, though 0.2.0 allowed it. Allowing only one bare
line would be as simple, but breaks the rotation of a bare password and of the secret. So several bare lines pass if none
looks like text (`may_be_stray`). That is a guess, and it errs toward refusing, since `default admin` or `literal` before a
line settles it. The guess let `users2024` through, and [was dropped](bugs/note-taken-for-a-password.md).
