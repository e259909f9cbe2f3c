package org.evbuf.cli;

import picocli.CommandLine.Parameters;

/** The positional arguments that several commands begin with. */
final class Keys {
  private Keys() {}

  static class OfRun {
    @Parameters(
        index = "0",
        paramLabel = "RUN",
        converter = Values.Run.class,
        description = "The run's number.")
    long run;
  }

  static class OfEvent extends OfRun {
    @Parameters(
        index = "1",
        paramLabel = "EVENT",
        converter = Values.Event.class,
        description = "The event's number, 0 to 2^64-1.")
    long event;
  }

  static final class OfFragment extends OfEvent {
    @Parameters(
        index = "2",
        paramLabel = "SUBDETECTOR",
        converter = Values.Subdetector.class,
        description = "The subdetector, numbered from 0.")
    int subdetector;
  }

  static final class OfClaim extends OfEvent {
    @Parameters(
        index = "2",
        paramLabel = "TOKEN",
        converter = Values.Token.class,
        description = "The token that the claim printed.")
    long token;
  }

  static final class OfSpan extends OfRun {
    @Parameters(
        index = "1",
        paramLabel = "FIRST",
        converter = Values.Event.class,
        description = "The first event.")
    long first;

    @Parameters(
        index = "2",
        paramLabel = "LAST",
        converter = Values.Event.class,
        description = "The last event, which is included.")
    long last;

    void check() {
      if (Long.compareUnsigned(first, last) > 0) {
        throw new IllegalArgumentException(
            "FIRST (%s) is after LAST (%s)"
                .formatted(Values.unsigned(first), Values.unsigned(last)));
      }
    }
  }
}
