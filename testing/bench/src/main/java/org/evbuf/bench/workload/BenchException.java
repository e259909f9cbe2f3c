package org.evbuf.bench.workload;

/** A benchmark that can't be run or merged. The message is for the user and names the cause. */
public sealed class BenchException extends RuntimeException permits LoadLimitException {
  private static final long serialVersionUID = 1;

  public BenchException(String message) {
    super(message);
  }

  public BenchException(String message, Throwable cause) {
    super(message, cause);
  }
}
