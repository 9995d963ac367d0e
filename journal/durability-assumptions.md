# What durability and TLS assume, checked against the sources

## Problem

The fault campaigns kill processes but keep the page cache, and the power-loss tests on real machines hit random instants. Neither
finds a fault that needs two events in sequence, such as a crash and then a power loss. So the code was read against the Linux
man-pages and OpenSSL 3.0 manual of Debian 12, `lib/errseq.c` and `fs/nfs/dir.c` of Linux, cpp-httplib 0.11.4 and Asio 1.22.

## Mismatches

The tests are in `tests/unit/storage/durability_test.cpp`, which replaces `fsync` to record or fail it.

| assumption | source | what it says | consequence | fix |
|---|---|---|---|---|
| A directory that exists is durable | fsync(2) | an entry needs an `fsync` of the directory that holds it | After a crash between `mkdir` and `fsync`, or while another thread was between them, a node confirmed objects in a directory that a power loss could remove | `create_directories_durably` also syncs the deepest existing directory and its parent. Tested |
| A file found at start-up is durable | fsync(2), rename(2) | `rename` is atomic, and no more | After a crash between `rename` and `fsync`, a node confirmed a commit marker without syncing it, and `run --resume` deleted the checkpoint that the durable manifest still named | the same: both open their directory through that function |
| A rename reaches the disk before later deletions | rename(2) | no order is promised | A power loss could leave a partly deleted etcd directory under its old name | a sync between them. Not tested |
| The scrub reads the disk | open(2) | only `O_DIRECT` bypasses the cache | A cached copy hid a corrupt block for as long as it stayed cached, and each scrub kept it there | objects are read with `O_DIRECT`. Tested with `mincore` |
| If `F_SETFL` accepts `O_DIRECT`, whole MiB can be written | open(2), write(2) | alignment rules vary, a write may be partial, and a misaligned one may fail with `EINVAL` | The real cause, such as a size limit, was reported as "Invalid argument" | on `EINVAL` the transfer is repeated through the cache. Tested with `RLIMIT_FSIZE` |
| `F_SETLK` fails only if the lock is held | fcntl(2) | that is `EACCES` or `EAGAIN`; there is also `ENOLCK` | a wrong message | other errors are reported as they are. Not tested |
| httplib keeps to OpenSSL's contract | SSL_get_error(3), `httplib.h` | the thread's error queue must be empty before each call; httplib never clears it | An error left by one etcd member could turn a retryable read from another into a failure (not reproduced) | the queue is cleared before each request |

The reading also found that a download with a wrong checksum left its temporary file behind. It is now removed.

## Assumptions that hold

| assumption | source | outcome |
|---|---|---|
| A failed `fsync` must not be repeated | fsync(2), `errseq_sample` | An error that has been reported is not reported to a descriptor opened later. Both writers delete the file after a failure. Tested |
| `close` needs no check | write(2) | `fsync` precedes it and reports delayed errors, `ENOSPC` and `EDQUOT` included. Both count as a full disk |
| Partial writes and `EINTR` | write(2) | every write is in a loop |
| A file's size is durable | fsync(2) | `fsync` includes the metadata. `fdatasync` is not used, and only etcd's text log is truncated |
| `O_DIRECT` beside `fork` | open(2) | the buffer has `MADV_DONTFORK` |
| Children die with their node | prctl(2) | The signal follows the parent *thread*, is cleared by `fork`, and is not sent if the parent is already dead. etcd and the machine process are started by the threads that supervise them, workers set it again, and all compare `getppid` afterwards |
| A child does not keep a lock | flock(2), fcntl(2) | `flock` survives `execve` only with its descriptor, which has `O_CLOEXEC`. A record lock is not inherited. It is lost by closing any descriptor of the file, which the daemon opens once |
| Socket calls with a timeout | socket(7), signal(7) | They fail with `EINTR` after SIGSTOP and SIGCONT. Transfers are repeated with the same arguments, as SSL_write(3) requires; an interrupted `connect` fails the request, which is repeated |
| Both ends are authenticated | SSL_CTX_set_verify(3) | `SSL_VERIFY_PEER` with `SSL_VERIFY_FAIL_IF_NO_PEER_CERT`, and only the cluster's certificate is trusted |
| An idle connection has nothing to read | SSL_CTX_set_num_tickets(3) | no tickets are sent |
| A closed connection cannot shorten a message | SSL_get_error(3) | an unexpected end is an error, and messages and frames carry their length |
| httplib verifies etcd | `SSLClient::initialize_ssl` | it sets `SSL_VERIFY_NONE`, but checks the chain and the host before it sends, and loads no system authorities when given a file |
| Asio clears the error queue | `engine.ipp` | before each operation |

## Limits

- NFS directories have no `flock` operation (`nfs_dir_operations`), so the lock on an output directory there excludes only processes of
  the same machine.
- The handshake timeout limits each read, not the whole handshake, so a slow client without credentials can occupy one of a node's
  4,096 connections for longer.
