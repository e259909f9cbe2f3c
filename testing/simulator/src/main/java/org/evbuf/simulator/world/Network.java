package org.evbuf.simulator.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.evbuf.protocol.Role;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;

/** The hosts, and what happens to packets between them. */
public final class Network {
  /**
   * The state of the wires.
   *
   * @param slowShare of packets, which take up to {@code slowMs} longer
   * @param garbleShare of frames between nodes, which are lost, repeated or overtaken
   */
  public record Weather(double slowShare, int slowMs, double garbleShare) {
    public static final Weather FAIR = new Weather(0, 1, 0);
  }

  /** Sees each frame as it is sent. */
  public interface Tap {
    void onSend(Host from, Host to, Object message);
  }

  private final Timeline timeline;
  private final SeededRandom random;
  private final Map<String, Host> hosts = new HashMap<>();
  private final List<BiPredicate<Host, Host>> cuts = new ArrayList<>();
  private final List<BiPredicate<Host, Host>> dataCuts = new ArrayList<>();
  private final List<BiPredicate<Host, Host>> refusals = new ArrayList<>();
  private final Map<Host, Integer> lagsMs = new HashMap<>();
  private final Map<Host, Integer> dataRates = new HashMap<>();
  private final Map<Host, Integer> largestFrames = new HashMap<>();
  private final Map<Host, Integer> largestInbound = new HashMap<>();
  private final Map<BiPredicate<Host, Host>, Integer> largestOnPaths = new HashMap<>();
  private final Map<String, Host> staleNames = new HashMap<>();
  private Weather weather = Weather.FAIR;
  private final List<Tap> taps = new ArrayList<>();
  private final Map<Long, Host> hostsOfNodes = new HashMap<>();
  private UnaryOperator<Packet> distortion = UnaryOperator.identity();
  private int linksMade;

  public Network(Timeline timeline, SeededRandom random) {
    this.timeline = timeline;
    this.random = random;
  }

  public static String addressOf(String name) {
    return name + ":7400";
  }

  /** Adds a host whose programs dial in the given role. */
  public Host addHost(String name, Role role) {
    Host host = new Host(this, addressOf(name), role);
    hosts.put(host.address(), host);
    return host;
  }

  /**
   * Stops packets from the first host of each matching pair to the second, until the undo is run.
   */
  public Runnable cut(BiPredicate<Host, Host> pairs) {
    cuts.add(pairs);
    return () -> cuts.remove(pairs);
  }

  /** As {@link #cut}, for what nodes send on their data links alone. */
  public Runnable cutDataLinks(BiPredicate<Host, Host> pairs) {
    dataCuts.add(pairs);
    return () -> dataCuts.remove(pairs);
  }

  /** Refuses the first host of each pair new connections to the second, until the undo is run. */
  public Runnable refuse(BiPredicate<Host, Host> pairs) {
    refusals.add(pairs);
    return () -> refusals.remove(pairs);
  }

  /** Cuts these hosts off from all others, both ways. */
  public Runnable isolate(List<Host> side) {
    return cut((from, to) -> side.contains(from) != side.contains(to));
  }

  /** Delays all packets from and to a host, until the undo is run. */
  public Runnable lag(Host host, int lagMs) {
    lagsMs.put(host, lagMs);
    return () -> lagsMs.remove(host);
  }

  /** Each data link from this node carries only so much, until the undo is run. */
  public Runnable throttleDataLinks(Host from, int bytesPerSecond) {
    dataRates.put(from, bytesPerSecond);
    return () -> dataRates.remove(from);
  }

  /** Larger frames from this node to others never arrive, and hold up all that follows them. */
  public Runnable limitFrames(Host from, int bytes) {
    largestFrames.put(from, bytes);
    return () -> largestFrames.remove(from);
  }

  /** Likewise for frames to this node, from nodes and clients alike. */
  public Runnable limitFramesTo(Host to, int bytes) {
    largestInbound.put(to, bytes);
    return () -> largestInbound.remove(to);
  }

  /** Likewise for frames from the first host of each matching pair to the second. */
  public Runnable limitFramesBetween(BiPredicate<Host, Host> pairs, int bytes) {
    largestOnPaths.put(pairs, bytes);
    return () -> largestOnPaths.remove(pairs);
  }

  /** Whoever dials one of the two reaches the other, until the undo is run. */
  public Runnable swapNames(Host one, Host other) {
    staleNames.put(one.address(), other);
    staleNames.put(other.address(), one);
    return () -> staleNames.keySet().removeAll(List.of(one.address(), other.address()));
  }

  /** Changes each packet between nodes, until the undo is run. Taps see it unchanged. */
  public Runnable distort(UnaryOperator<Packet> change) {
    distortion = change;
    return () -> distortion = UnaryOperator.identity();
  }

  Packet distorted(Packet packet) {
    return distortion.apply(packet);
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Has a frame between nodes arrive again. */
  public void repeat(Host from, Host to, byte[] frame) {
    to.links().stream()
        .filter(link -> link.acceptedFrom(from))
        .findFirst()
        .orElseThrow()
        .deliver(frame.clone());
  }

  public void tap(Tap tap) {
    taps.add(tap);
  }

  /** The taps also see a packet that goes through a third node, as it sets out. */
  void onSend(Host from, Host to, Object message) {
    for (Tap tap : taps) {
      tap.onSend(from, to, message);
    }
    if (message instanceof Packet packet) {
      hostsOfNodes.put(packet.from().id(), from);
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.Relayed relayed && relayed.from() == packet.from().id()) {
          Host target = hostsOfNodes.get(relayed.to());
          if (target != null) {
            onSend(from, target, Packet.CODEC.decode(relayed.packet()));
          }
        }
      }
    }
  }

  Timeline timeline() {
    return timeline;
  }

  SeededRandom random() {
    return random;
  }

  Host host(String address) {
    return Objects.requireNonNull(staleNames.getOrDefault(address, hosts.get(address)), address);
  }

  boolean fits(Host from, Host to, Role role, List<byte[]> frames) {
    Integer largest =
        largestInbound.getOrDefault(to, role == Role.NODE ? largestFrames.get(from) : null);
    return (largest == null || fit(frames, largest))
        && (largestOnPaths.isEmpty()
            || largestOnPaths.entrySet().stream()
                .allMatch(
                    limit -> !limit.getKey().test(from, to) || fit(frames, limit.getValue())));
  }

  private static boolean fit(List<byte[]> frames, int largest) {
    return frames.stream().allMatch(frame -> frame.length <= largest);
  }

  int nextLinkNumber() {
    return ++linksMade;
  }

  boolean passes(Host from, Host to) {
    for (BiPredicate<Host, Host> cut : cuts) {
      if (cut.test(from, to)) {
        return false;
      }
    }
    return to.powered();
  }

  boolean passesData(Host from, Host to) {
    return dataCuts.isEmpty() || dataCuts.stream().noneMatch(cut -> cut.test(from, to));
  }

  boolean refuses(Host from, Host to) {
    return refusals.stream().anyMatch(refusal -> refusal.test(from, to));
  }

  long latencyUs() {
    long usualUs = random.between(50, 600);
    return random.chance(weather.slowShare)
        ? usualUs + 1000L * random.spread(1, weather.slowMs)
        : usualUs;
  }

  long lagUs(Host from, Host to) {
    return 1000L * (lagsMs.getOrDefault(from, 0) + lagsMs.getOrDefault(to, 0));
  }

  /** In bytes a second, or 0 if the host's data links are not throttled. */
  int dataRate(Host from) {
    return dataRates.getOrDefault(from, 0);
  }

  boolean garbles() {
    return weather.garbleShare > 0 && random.chance(weather.garbleShare);
  }
}
