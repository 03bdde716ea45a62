# A forked Python client returned other cells' results

**Found by** an independent model tester, with the case `python_forked_client`.

**Symptom.** In four children of a process that had used the client, 576 of 800 queries returned another cell's result.

**Cause.** The children shared the sockets of the parent's pool.

**Fix.** Each process has its own pool and its own lock of the retry budget. A child neither reads nor closes an inherited subscription's connection.

**Cost.** A few calls of `getpid` per request.

**Rejected.** Raising an error, since the request can be served. `os.register_at_fork`, which a fork from C code can skip.

**Test.** The two tests of a forked process in `test_connections.py`.
