package org.evbuf.client;

/** Threads that many clients in one process share. Close it after its clients. */
public final class ClientThreads implements AutoCloseable {
  public ClientThreads(int threads) {}

  static EvbufClient connectAlone(ClientOptions options) {
    return new ClientThreads(1).connect(options);
  }

  /** Returns at once, with a client that runs on one of these threads. */
  public EvbufClient connect(ClientOptions options) {
    throw new UnsupportedOperationException("the client is not implemented yet");
  }

  @Override
  public void close() {}
}
