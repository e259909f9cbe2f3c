package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.evbuf.protocol.FragmentHasher;
import org.jspecify.annotations.Nullable;
import org.lwjgl.system.Configuration;
import org.lwjgl.system.MemoryUtil;
import org.lwjgl.util.xxhash.XXHash;
import org.slf4j.LoggerFactory;

/**
 * XXH3 in the processor's vector instructions, from xxHash's own code as LWJGL packs it. Where that
 * doesn't load, {@link FragmentHasher} gets the same hashes in Java
 * (journal/decisions/io-threads.md).
 */
final class NativeXxh3 implements FragmentHasher.Vectorised {
  private static final AtomicBoolean asked = new AtomicBoolean();
  private static boolean loaded;

  private static final int SCRATCH_BYTES = 32 << 10;

  /** Native code can't read an array, and allocating for each copy cost as much as the hash. */
  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  /** A thread that hashes only a few values, as a virtual one may, gets no memory of its own. */
  private static final class Scratch {
    private int usesToGo = 256;
    private @Nullable ByteBuffer buffer;

    @Nullable ByteBuffer use() {
      if (buffer == null && --usesToGo == 0) {
        buffer = ByteBuffer.allocateDirect(SCRATCH_BYTES + 64).alignedSlice(64);
      }
      return buffer;
    }
  }

  private NativeXxh3() {}

  /** Loading takes a tenth of a second. Only the first call counts. */
  static void loadInBackground() {
    if (!asked.getAndSet(true)) {
      Thread loader = new Thread(NativeXxh3::loadBeforeExit, "evbuf-xxh3");
      loader.setDaemon(true);
      try {
        loader.start();
      } catch (OutOfMemoryError noThreadsLeft) {
        doWithout(noThreadsLeft);
      }
    }
  }

  /** An exit meanwhile waits for the lock of {@link #load}, and so for its folder's removal. */
  private static void loadBeforeExit() {
    Thread hook = new Thread(NativeXxh3::load, "evbuf-xxh3-exit");
    try {
      Runtime.getRuntime().addShutdownHook(hook);
      load();
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException exiting) {
      // It no longer matters how values are hashed.
    }
  }

  /** Returns whether it has loaded. */
  static synchronized boolean load() {
    try {
      if (!loaded) {
        loadFromOwnFolder();
        FragmentHasher.use(new NativeXxh3());
        loaded = true;
      }
    } catch (IOException | LinkageError | RuntimeException e) {
      doWithout(e);
    }
    return loaded;
  }

  private static void doWithout(Throwable cause) {
    LoggerFactory.getLogger(NativeXxh3.class).debug("Values are hashed in Java", cause);
  }

  /** LWJGL's usual folder has a fixed name, so another user could put code there. */
  private static void loadFromOwnFolder() throws IOException {
    Path folder = Files.createTempDirectory("evbuf-xxh3");
    try {
      // Where it can't run code from this folder, it would go on to that one.
      Path probe = Files.createFile(folder.resolve("probe"));
      if (!System.getProperty("os.name").equals("Linux")
          || !probe.toFile().setExecutable(true)
          || !Files.isExecutable(probe)) {
        throw new IOException("no code for Linux can run from " + folder);
      }
      Configuration.SHARED_LIBRARY_EXTRACT_PATH.set(folder.toString());
      if (Runtime.version().feature() >= 25) {
        // Java would warn of the default, which is sun.misc.Unsafe.
        Configuration.MEMORY_BACKEND.set("ffm");
      }
      new NativeXxh3().hash(new byte[1], 0, 1);
    } finally {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(folder);
    }
  }

  @Override
  public long hash(byte[] value, int offset, int length) {
    ByteBuffer scratch = length <= SCRATCH_BYTES ? SCRATCH.get().use() : null;
    if (scratch != null) {
      return XXHash.XXH3_64bits(scratch.limit(length).put(0, value, offset, length));
    }
    ByteBuffer copy = MemoryUtil.memAlloc(length);
    try {
      return XXHash.XXH3_64bits(copy.put(0, value, offset, length));
    } finally {
      MemoryUtil.memFree(copy);
    }
  }

  @Override
  public long hash(ByteBuf values, int index, int length) {
    return XXHash.XXH3_64bits(values.nioBuffer(index, length));
  }
}
