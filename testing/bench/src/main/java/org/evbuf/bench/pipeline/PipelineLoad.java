package org.evbuf.bench.pipeline;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.Waits;
import org.evbuf.bench.workload.Assignment;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.bench.workload.Share;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;

/**
 * One share of a workload's readouts and workers, with one link to each node. The nodes take the
 * ranges in turn, and a readout's fragments of a range leave together.
 */
public final class PipelineLoad implements AutoCloseable {
  private static final int RANGE_EVENTS = 128;
  private static final int MAX_PUT_BYTES = 256 << 10;
  private static final long TICK_MS = 2;

  /** For the last events to reach their workers. */
  private static final long LINGER_US = 200_000;

  private final List<String> nodes;
  private final int workers;
  private final List<Integer> putBytes = new ArrayList<>();
  private final List<Lane> lanes;

  /** Never falls, so that an answer can't be taken for a later step's. */
  private final RunClock clock = RunClock.startingAt(System.currentTimeMillis());

  public PipelineLoad(Plan plan, Share share, List<String> nodes, Credentials credentials) {
    this.nodes = nodes;
    Assignment own = new Assignment(plan, share);
    workers = own.workers().size();
    for (Assignment.Readout readout : own.readouts()) {
      long bytesPerS = plan.runs().get(readout.place()).bytesIn(readout.number(), 1000);
      int bytes = (int) (bytesPerS * RANGE_EVENTS / rateHz(plan));
      for (; bytes > 0; bytes -= MAX_PUT_BYTES) {
        putBytes.add(Math.min(bytes, MAX_PUT_BYTES));
      }
    }
    int threads = Math.min(nodes.size(), Runtime.getRuntime().availableProcessors());
    lanes =
        IntStream.range(0, threads)
            .mapToObj(lane -> new Lane(new Share(lane, threads), credentials))
            .toList();
  }

  private static double rateHz(Plan plan) {
    return plan.runs().stream().mapToDouble(run -> run.spec().rateHz()).sum();
  }

  /** With fewer events, some part of a step would have no range. */
  public static double leastEventsPerS(long lengthMs) {
    return 1000.0 * Flowed.PARTS * RANGE_EVENTS / lengthMs;
  }

  /** The mean of a workload's. */
  public static int eventBytes(Plan plan) {
    long bytesPerS = 0;
    for (RunPlan run : plan.runs()) {
      for (int readout = 0; readout < run.spec().readouts().count(); readout++) {
        bytesPerS += run.bytesIn(readout, 1000);
      }
    }
    return (int) Math.max(1, bytesPerS / rateHz(plan));
  }

  /** Completes when it has reached every node. */
  public CompletableFuture<Void> connect() {
    return CompletableFuture.allOf(
        lanes.stream()
            .map(lane -> lane.links.call(lane::dial).thenCompose(CompletableFuture::allOf))
            .toArray(CompletableFuture[]::new));
  }

  /** Puts at this rate from now on, and returns once all is answered, or {@code waitMs} later. */
  public List<Flowed> flow(double eventsPerS, long lengthMs, long waitMs) {
    long fromUs = clock.nowUs();
    List<CompletableFuture<Flowed>> flows =
        lanes.stream()
            .map(lane -> lane.start(new Flow(eventsPerS, fromUs, lengthMs * 1000, waitMs * 1000)))
            .toList();
    return flows.stream().map(CompletableFuture::join).toList();
  }

  @Override
  public void close() {
    lanes.forEach(lane -> lane.links.close());
  }

  /** One step on one lane. */
  private static final class Flow {
    final double eventsPerS;
    final long fromUs;
    final long lengthUs;
    final long waitUs;
    final CompletableFuture<Flowed> result = new CompletableFuture<>();
    final Histogram[] waits = new Histogram[Flowed.PARTS];
    long nextRange;
    long puts;
    long unanswered;
    long putBytes;
    long readBytes;
    long lastAnswerUs;

    Flow(double eventsPerS, long fromUs, long lengthUs, long waitUs) {
      this.eventsPerS = eventsPerS;
      this.fromUs = fromUs;
      this.lengthUs = lengthUs;
      this.waitUs = waitUs;
      lastAnswerUs = endUs();
      Arrays.setAll(waits, unused -> new Histogram(2));
    }

    long endUs() {
      return fromUs + lengthUs;
    }

    long nextDueUs() {
      return fromUs + (long) ((nextRange + 0.5) * RANGE_EVENTS * 1e6 / eventsPerS);
    }

    void onSaved(long dueUs, long nowUs) {
      if (dueUs >= fromUs) {
        waits[(int) ((dueUs - fromUs) * Flowed.PARTS / lengthUs)].recordValue(nowUs - dueUs);
        unanswered--;
        lastAnswerUs = Math.max(lastAnswerUs, nowUs);
      }
    }

    void endIfOver(long nowUs) {
      if (nowUs > (unanswered == 0 ? lastAnswerUs + LINGER_US : endUs() + waitUs)) {
        List<byte[]> encoded = Arrays.stream(waits).map(Waits::encode).toList();
        result.complete(new Flowed(puts, putBytes, readBytes, encoded));
      }
    }
  }

  /** A thread, which serves some of the nodes. */
  private final class Lane {
    private final Share part;
    private final Switchboard links;
    private final ByteBuf payload = Switchboard.noise(MAX_PUT_BYTES);
    private final CRC32C checksum = new CRC32C();
    private final List<Switchboard.Line> lines = new ArrayList<>();
    private Flow flow = new Flow(1, 0, 1, 0);

    Lane(Share part, Credentials credentials) {
      this.part = part;
      links = new Switchboard(credentials, this::onMessage);
    }

    CompletableFuture<?>[] dial() {
      for (int node : part.clientsOf(nodes.size())) {
        lines.add(links.dial(nodes.get(node), workers));
      }
      return lines.stream().map(line -> line.opened).toArray(CompletableFuture[]::new);
    }

    CompletableFuture<Flowed> start(Flow next) {
      links.loop.execute(() -> flow = next);
      var ticks =
          links.loop.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
      return next.result.whenComplete((done, failure) -> ticks.cancel(false));
    }

    private void tick() {
      long nowUs = clock.nowUs();
      for (; flow.nextDueUs() < Math.min(nowUs, flow.endUs()); flow.nextRange++) {
        int node = (int) (flow.nextRange % nodes.size());
        if (part.has(node)) {
          int group = (int) (flow.nextRange / nodes.size() % PipelineNode.GROUPS);
          putBytes.forEach(bytes -> put(lines.get(node / part.count()), group, bytes));
        }
      }
      flow.endIfOver(nowUs);
    }

    private void put(Switchboard.Line owner, int group, int bytes) {
      checksum.update(payload.nioBuffer(0, bytes));
      owner.sendAlone(new Message.Put(flow.nextDueUs(), group, payload.slice(0, bytes)));
      flow.puts++;
      flow.unanswered++;
      flow.putBytes += bytes;
    }

    private void onMessage(Link unused, Message message) {
      if (message instanceof Message.Saved saved) {
        flow.onSaved(saved.id(), clock.nowUs());
      } else if (message instanceof Message.Event event) {
        flow.readBytes += event.payload().readableBytes();
        checksum.update(event.payload().nioBuffer());
      }
    }
  }
}
