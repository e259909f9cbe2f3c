package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeStartTest {
  @Test
  void aWriteThatFailsBeforeTheNodeListensIsNotBlamedOnThePort(@TempDir Path folder) {
    CompletableFuture<Void> recovered = new CompletableFuture<>();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    Wiring wiring =
        new Wiring() {
          @Override
          public DataFile file(DataFile real) {
            return new DataFile() {
              @Override
              public long sizeBytes() {
                return real.sizeBytes();
              }

              @Override
              public void read(long position, ByteBuffer into) throws IOException {
                real.read(position, into);
              }

              @Override
              public void write(long position, ByteBuffer bytes) throws IOException {
                recovered.join();
                throw new IOException("the disk is on fire");
              }

              @Override
              public void force() throws IOException {
                real.force();
              }

              @Override
              public void close() throws IOException {
                real.close();
                closed.complete(null);
              }
            };
          }

          @Override
          public Link.Listener listener(Link.Listener node) {
            recovered.complete(null);
            closed.join();
            return node;
          }
        };
    NodeOptions options = NodeOptions.of(folder, StoreSizes.MIN_CAPACITY_BYTES, "127.0.0.1:7400");
    assertThatIOException()
        .isThrownBy(() -> Node.start(options, wiring))
        .withMessageContaining("the disk is on fire");
  }
}
