# A half-close truncated a large response

**Found by** a model's independent test. The bug is in 0.4.0 too.

**How it showed.** A client that shut down its output after the request got about 4 MB of a feed page of 10 MB, and then the end of the connection.

**Cause.** After the end of its input, a socket waits for no event, and Netty 4.2.21 removes it from the epoll set. It still counts as added, so the first write that has to wait uses `EPOLL_CTL_MOD`, which fails.

**Fix.** `RetainingEpollHandler` keeps such a socket in the set, edge-triggered and without events.

**Test.** `HttpConnectionTest.sendsResponseThatExceedsSocketBufferAfterHalfClose`. If it passes without the class after an update of Netty, delete the class.

**Cost.** One object for each socket.

**Rejected.** A level-triggered registration would report a reset connection in every pass until its response is ready.
