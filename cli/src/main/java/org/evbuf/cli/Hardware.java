package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.evbuf.server.node.JvmFlags;
import org.evbuf.server.node.MachineShare;
import org.evbuf.server.store.StoreSizes;
import org.jspecify.annotations.Nullable;

/**
 * What a machine has, and the nodes that suit it. All nodes get the same share of the events, so
 * they are alike, and each drive has as many.
 *
 * @param driveBytes what is free on the drive with the least
 */
record Hardware(int cores, long memoryBytes, List<String> drives, long driveBytes) {
  /**
   * A machine with fewer cores has one node. Its disk, its collector and above all its network need
   * the other core, and a second node would double its links.
   */
  private static final int MIN_CORES_FOR_SEVERAL_NODES = 3;

  /** A JVM's code, collector and threads, and its spare buffers. */
  private static final long PROCESS_BYTES = 256 << 20;

  /** Of the memory and of each drive, the rest is left to the system. */
  private static final double USABLE = 0.9;

  static Hardware ofThisMachine(List<String> drives) throws IOException {
    List<Object> disks = new ArrayList<>();
    for (String drive : drives) {
      disks.add(diskOf(Path.of(drive)));
    }
    long leastBytes = Long.MAX_VALUE;
    for (int drive = 0; drive < drives.size(); drive++) {
      long freeBytes = Files.getFileStore(Path.of(drives.get(drive))).getUsableSpace();
      leastBytes = Math.min(leastBytes, freeBytes / Collections.frequency(disks, disks.get(drive)));
    }
    return new Hardware(
        Runtime.getRuntime().availableProcessors(),
        JvmFlags.machineMemoryBytes(),
        drives,
        leastBytes);
  }

  /**
   * Equal for folders that share their free space, wherever they are mounted. Subvolumes of btrfs
   * and datasets of ZFS do, though each has a device number of its own.
   */
  private static Object diskOf(Path drive) throws IOException {
    FileStore store = Files.getFileStore(drive);
    return switch (store.type()) {
      case "btrfs" -> store.name();
      case "zfs" -> store.name().split("/", 2)[0];
      default -> Files.getAttribute(drive, "unix:dev");
    };
  }

  /** Chooses whichever of the two the operator has not. */
  ServerLayout layOut(@Nullable Integer nodes, @Nullable Long capacityBytes) {
    if (nodes != null && (nodes < 1 || nodes % drives.size() != 0)) {
      throw new IllegalArgumentException(
          "--nodes must give each of %s the same number, one or more"
              .formatted(Values.count(drives.size(), "drive")));
    }
    int count = nodes != null ? nodes : mostNodes(capacityBytes);
    long bytes = capacityBytes != null ? capacityBytes : mostBytes(count);
    if (bytes / drives.size() > driveBytes) {
      throw new Failure(
          "a capacity of %s needs %s on each drive, and one has %s free"
              .formatted(
                  Values.size(bytes), Values.size(bytes / drives.size()), Values.size(driveBytes)));
    } else if ((nodes == null || capacityBytes == null) && !fitsMemory(count, bytes)) {
      throw new IllegalArgumentException(
          "%s with %s in all may take %s of memory, too much of this machine's %s"
              .formatted(
                  Values.count(count, "node"),
                  Values.size(bytes),
                  Values.size(memoryFor(count, bytes)),
                  Values.size(memoryBytes)));
    } else if (bytes / count < StoreSizes.MIN_CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "a capacity of %s is too little for %s, as each needs %s"
              .formatted(
                  Values.size(bytes),
                  Values.count(count, "node"),
                  Values.size(StoreSizes.MIN_CAPACITY_BYTES)));
    }
    return new ServerLayout(drives, count, bytes);
  }

  private int mostNodes(@Nullable Long capacityBytes) {
    int loops = cores < MIN_CORES_FOR_SEVERAL_NODES ? 1 : cores;
    int nodes = Math.max(1, loops / drives.size()) * drives.size();
    while (nodes > drives.size() && !suits(nodes, capacityBytes)) {
      nodes -= drives.size();
    }
    return nodes;
  }

  /** If the capacity is open, half of the memory is left for its index. */
  private boolean suits(int nodes, @Nullable Long capacityBytes) {
    long bytes = capacityBytes == null ? mostBytes(nodes) : capacityBytes;
    return bytes / nodes >= JvmFlags.MIN_SERIOUS_CAPACITY_BYTES
        && (capacityBytes == null
            ? fitsMemory(2 * nodes, 2L * nodes * JvmFlags.MIN_SERIOUS_CAPACITY_BYTES)
            : fitsMemory(nodes, bytes));
  }

  /** What the drives hold, or as much of it as the memory can index. */
  private long mostBytes(int nodes) {
    long nodeMib = (long) (USABLE * driveBytes * drives.size() / nodes) >> 20;
    while (nodeMib > 0 && !fitsMemory(nodes, (nodeMib * nodes) << 20)) {
      nodeMib = nodeMib * 99 / 100;
    }
    return (nodeMib * nodes) << 20;
  }

  private boolean fitsMemory(int nodes, long capacityBytes) {
    return memoryFor(nodes, capacityBytes) <= USABLE * memoryBytes;
  }

  private long memoryFor(int nodes, long capacityBytes) {
    long nodeBytes = capacityBytes / nodes;
    long bufferBytes = new MachineShare(cores / nodes, memoryBytes / nodes).bufferBytes(nodeBytes);
    int processes = new ServerLayout(drives, nodes, capacityBytes).processes(cores).size();
    return nodes * ((JvmFlags.heapMib(nodeBytes) << 20) + bufferBytes) + processes * PROCESS_BYTES;
  }
}
