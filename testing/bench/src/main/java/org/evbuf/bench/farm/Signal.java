package org.evbuf.bench.farm;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.evbuf.bench.cluster.Victim;
import org.evbuf.bench.pipeline.Flowed;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.share.Progress;
import org.evbuf.bench.share.SignalRuns;
import org.evbuf.bench.workload.Share;

/**
 * All that the coordinator and an agent say to each other. No signal carries a command, a path or a
 * workload: an agent does only what its own arguments provide for.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Signal {
  /** An agent's first. */
  record Hello(int machine, byte[] fingerprint) implements Signal {}

  /** Keeps a link, and the network's path, alive. */
  record Beat() implements Signal {}

  /** Ends an agent, with all that it started. {@code failure} is empty if the run was played. */
  record Stop(String failure) implements Signal {}

  /** The answer to a call that went wrong or, unasked, the end of a share. */
  record Failed(String reason) implements Signal {}

  /** The answer to most calls. */
  record Done(long value) implements Signal {}

  /** Done once the node listens. */
  record StartNode() implements Signal {}

  /** Done with the time at which it struck. */
  record Apply(int fault, Victim.Step step) implements Signal {}

  /** The node has ended by itself. */
  record Died(String sentence) implements Signal {}

  /** For the samples since the last such call. */
  record AskUsage() implements Signal {}

  record NodeUsage(List<UsageLog> logs) implements Signal {}

  /** Done with the machine's speed, once it has started the JVM for its share. */
  record Test(boolean alone) implements Signal {}

  /** Asks a machine of the load to connect to these nodes, and to stay connected. */
  record Reach(List<Integer> nodes) implements Signal {}

  record Unreached(List<Integer> nodes) implements Signal {}

  /** Done with the machine's number once its part of the bare pipeline listens. */
  record StartPipeline() implements Signal {}

  /** Done once it has reached those of these nodes that it needs. A node ignores the share. */
  record ConnectPipeline(List<Integer> nodes, Share share) implements Signal {}

  /** One step of the bare pipeline, for a machine of the load. */
  record Flow(double eventsPerS, long lengthMs, long waitMs) implements Signal {}

  record Flows(List<Flowed> flows) implements Signal {}

  record ClosePipeline() implements Signal {}

  /** Done once the share's readouts have connected. Only a cold share warms up. */
  record Connect(int step, boolean cold, Share share, List<Integer> seeds, SignalRuns runs)
      implements Signal {}

  record Start(long epochS) implements Signal {}

  /**
   * The answer to {@link Start}, after the drain: the bytes of the share's record, and why it ended
   * early, or nothing.
   */
  record Played(byte[] record, String failure) implements Signal {}

  /** From share 0, and then to all others: the drain is over. */
  record Drained() implements Signal {}

  /** To a share: end now, and hand in the record. */
  record CutShort() implements Signal {}

  record Progressed(Progress progress) implements Signal {}

  record Note(String sentence) implements Signal {}
}
