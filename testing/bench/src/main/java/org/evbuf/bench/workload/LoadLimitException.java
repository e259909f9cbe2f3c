package org.evbuf.bench.workload;

/** The load generator can't make the workload, so the run says nothing of the cluster. */
public final class LoadLimitException extends BenchException {
  private static final long serialVersionUID = 1;

  public LoadLimitException(String reason) {
    super("the load generator is the limit: " + reason);
  }
}
