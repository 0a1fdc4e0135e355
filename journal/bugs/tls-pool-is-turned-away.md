# A pool of TLS clients was turned away

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Of 300 TLS connections that one program opened at once, 108 were reset. Of 1,000 from a busy one, all were. Release 0.3.0 does the same. Nothing was logged.

**Cause.** A port allowed 192 handshakes at a time, for their memory, and each further one pushed out the oldest. That was meant against strangers who stand still. But a client with one thread sends all its
greetings before it reads any answer, and so pushes out its own.

**Fix.** On a client port a handshake keeps its place for all of its 5 s. With 2 s, a busy client that opened 1,500 still lost its first 192. Further connections wait, holding 2 KB at most, and their 5 s begin with their handshake. The newest goes first: taken in order, one behind
2,000 idle strangers would wait 50 s. Members try again by themselves, so their ports are as before.

**Test.** `SecureListener.APoolOfClientsGetsInAllAtOnceAndBehindAnyNumberOfIdlers`. On a real node all of 1,000 then got in.

**Cost.** Strangers can delay a new client by 5 s, and keep some out by beginning over about 40 handshakes a second; before, that took 192 in a round trip. A crowd of over 2,048 still loses its oldest.
