# Only generators see a new process ID

## The problem

[A revival](revival-of-a-stale-state.md) changes every process's number, so that OpenSSL takes it for a fork and reseeds. A rewind and `restore` are revivals too.
PostgreSQL compares `getpid()` with its lock file once a minute, and shuts down if they differ. The stored state then had the same new number, so it ended again and again.

The number has two uses that can't both be served by one answer. To a generator it must change, or keys come twice. To processes that name each other it must not.

## Options

| option | |
|---|---|
| Change no number in a server that has forked | nginx's workers would repeat their TLS keys. |
| Change it for a while | OpenSSL looks only when it draws, which may be days later. |
| Rewrite the lock file | One program's cure. Python's `multiprocessing` keeps the number in memory. |
| Restart the server after each rewind | It loses the memory that the rewind was for. |
| Give the new number only to callers in `libcrypto.so` | An OpenSSL that is linked into the program, or into another library, would silently repeat itself. |
| **Keep the old number only for the program's own code, if no generator is linked into it** | Chosen. Whatever is in doubt sees the new number, as before. |

The caller is the return address of libc's `getpid()` or `syscall()`. The program's constants are searched once after each revival, for a text that every OpenSSL has, or for `getentropy`.
Either number reaches the process by `kill` and in `/proc`. A server that has never forked is as it was, since 0.2.0 promised that to any generator which watches the number.

Debian's PostgreSQL 15 was rewound once and then queried for 150 s, through two of its checks, with one postmaster and one epoch.

## What is left

- A program with OpenSSL inside it, a static one, or a library that compares the number with one that it has kept, still sees it change. A PostgreSQL that was linked with a static OpenSSL needs `abreast restart` after a rewind.
- A forking program's own generator, which watches the number and has neither sign, is not reseeded.
