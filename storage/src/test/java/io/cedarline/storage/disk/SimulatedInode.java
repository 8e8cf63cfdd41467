package io.cedarline.storage.disk;

/** A file or directory of a {@link SimulatedDisk}. */
sealed interface SimulatedInode permits SimulatedFile, SimulatedNamespace.Directory {}
