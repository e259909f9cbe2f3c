package org.evbuf.simulator.load;

import org.evbuf.client.core.rpc.Loop;
import org.evbuf.simulator.world.Program;

/** A simulated program as a client's thread. */
record SimLoop(Program program) implements Loop {
  @Override
  public long nowMs() {
    return program.clockMs();
  }

  @Override
  public void execute(Runnable task) {
    program.afterUs(0, task);
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    program.afterMs(delayMs, task);
  }
}
