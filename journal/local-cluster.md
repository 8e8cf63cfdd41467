# Many nodes on one machine

## Problem

`cluster up` runs 1 to 48 real processes, and must size them to fit. All figures are single runs on a
32-core machine that other builds kept at a load average of 20 to 100, so they are rough.

| Run | Result |
|---|---|
| 48 nodes, `--memory 20gb --cores 8`, new | Ready in 14.5 s; 213 MB heaps. With 64 shards of 3 replicas and 20,000 documents: 9.2 GB resident, 1,769 threads, 4.1 GB on disk; 4 replicas and 0 to 2 leaders on each node. |
| The same data, idle, 50 ms heartbeats | 5.1 cores, of which replication and its transport took 3.8 |
| Idle, 400 ms heartbeats | 2.4 cores, of which those took 1.3. This run also used the serial collector. |
| Confined to 2 cores, 50 ms | Green after 292 s; a bulk of 20,000 then failed in part, and health turned red |
| Confined to 2 cores, 400 ms | Green after 303 s; the same failure |

**Wrong guess:** slower heartbeats would make 48 nodes usable on two cores. They halve the idle cost,
but what remains is still more than two cores, and the nodes that start first starve the rest. The
scaling stayed, since it frees cores on any larger machine. Going further needs idle shards to stop
their heartbeats and freshness checks.

## Bugs found by running it

- A restart of one node took 45 s longer than its first start, because the launcher waited for
  green, which a cluster with fewer nodes than copies never reaches. It now waits for yellow with
  nothing initializing.
- A data directory started under another node name, and led the metadata group with the first
  name's replica. With two disks swapped, a vote would be cast under the wrong name. A directory now
  refuses any name but its first.
- A jar kept its inode through a rebuild, so a rebuild could change it under running nodes.
  `bin/cedarline` deletes the jars first, and open processes keep the old files.

## Choices

- The launcher records the bootstrap in its own file. `cluster.json` cannot serve, because scripts
  wait for it to appear, so it has to be absent until each run is ready.
- Ports are checked before any process starts. Otherwise the readiness probe, and the bootstrap
  request, could reach another cluster.
- The restart marker is named after the data directory's path, without resolving links, so that an
  old disk mounted or linked at that path meets the newer marker. `XDG_RUNTIME_DIR` is not used: it
  differs between a login shell and a service, and a restart from the other would lose the marker.
- Parallel test processes reserve a block of ports by keeping a socket open on the port before it.
  Probing alone fails, because a killed node's ports look free.
