# The archive, the service and the JVM options

## Problem

`bin/cedarline` ran only from a checkout with Maven. JVM options stood in the script and in two classes of the
local launcher, and had drifted: a benchmarked node ran with a 50 ms pause goal, and a production node from
`node start` with the default of 200 ms, against an election timeout of 300 ms.

## Decisions

- The options are files in the format of `java @file`. The script passes them as they are, and the launcher
  reads them from the class path. An installation has `config/` first on its class path, so one edit there
  reaches both. The price of naming G1 for `node start`: another collector now needs `-XX:-UseG1GC` as well.
- `bin/package` copies the class path that the build already writes, and calls `tar`. A Maven assembly would
  have added a plugin and a descriptor for the same files. No single jar is made, so that the signed
  Bouncy Castle jars and Lucene's service files stay as they are.
- The same `bin/cedarline` ships in the archive. It builds only if it finds a `pom.xml`.
- The restart marker is in `/run/cedarline`. By default systemd deletes a `RuntimeDirectory` whenever the
  service stops, which would make every restart look like a reboot and every replica suspect.
  `RuntimeDirectoryPreserve=restart` still deletes it between `stop` and `start`, so the unit has `yes`.
- The JVM exits with 143 after an orderly stop, which systemd would count as a failure without
  `SuccessExitStatus`.

## Checked

The archive has 121 MB. It ran the demo after its sources were deleted (`DistributionIT`), and so did a clone
of a `file://` URL. `systemd-analyze verify` (systemd 252) accepts the unit, and `systemd-analyze security`
rates it 3.7. The unit's command line was run twice as an unprivileged user with an empty environment. It was
not run under systemd, so the sandbox directives are unproven.

## Files as people save them

Certificates, keys, the key table, key and password files, the node's properties and the JVM options were each
rewritten in 10 to 23 ways, such as with CRLF or trailing blanks. Two were misread without a warning:

| Input | Was | Now |
|---|---|---|
| `data=` | The working directory became the data directory | An error that names the key. So is a quoted value, which was a valid relative path too. |
| A blank after the password in its file | Part of the password, so a 401 | Dropped; no password may start or end with white space |

## Licence texts

The plugin's `download-licenses` goal fetches each POM's URL, so packaging would depend on several web sites. `bin/package`
extracts the jars' own files instead. About half the jars have none, among them Netty and RocksDB, so `distribution/licenses`
holds those texts, copied from the projects' repositories, Bouncy Castle's `LICENSE` class, and Debian for bzip2 and Apache 2.0.
No POM names the compression libraries in RocksDB's native library; `strings` found them. Notice files that a project
keeps only in its repository, as Netty does, are not included.
