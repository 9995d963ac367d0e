# Episodes failed after `socket.setdefaulttimeout`

**Found by** an independent model-run test of the core.

**Symptom.** `reset` or the first `step` raised "the policy closed its socket".

**Cause.** With a default timeout, Python creates non-blocking sockets, and the program took `EAGAIN` for the end of the file.

**Fix.** Both ends are set to blocking.

**Cost.** None.

**Test.** `test_episode_ignores_the_default_socket_timeout`.
