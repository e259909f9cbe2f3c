package org.evbuf.simulator.world;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/** An address on the network, where one program after another runs. */
public final class Host implements Link.Dialer, Link.Deputy {
  private final Network network;
  private final String address;
  private final Role role;
  private final Set<SimLink> links = new LinkedHashSet<>();
  private final SimProcessor processor;
  private Program program;
  private Link.@Nullable Listener acceptor;
  private boolean powered = true;
  private int dials;

  Host(Network network, String address, Role role) {
    this.network = network;
    this.address = address;
    this.role = role;
    processor = new SimProcessor(network.timeline());
    program = new Program(network.timeline(), network.random(), processor);
  }

  public String address() {
    return address;
  }

  /** The present program, or the last if it has ended. */
  public Program program() {
    return program;
  }

  public SimProcessor processor() {
    return processor;
  }

  public int dials() {
    return dials;
  }

  public void listen(Link.Listener listener) {
    acceptor = listener;
  }

  @Override
  public Link dial(String target, Link.Listener listener) {
    return connect(role, target, listener, false);
  }

  @Override
  public Link dialBulk(String target, Link.Listener listener) {
    return connect(role, target, listener, true);
  }

  @Override
  public Link dialFor(Role client, String target, Link.Listener listener) {
    return connect(client, target, listener, false);
  }

  private Link connect(Role as, String target, Link.Listener listener, boolean bulk) {
    SimLink link = new SimLink(network, this, network.host(target), as, listener);
    dials++;
    link.bulk = bulk;
    link.connect();
    return link;
  }

  /** Its present data links carry nothing more, and nobody is told. New ones work. */
  public void silenceDataLinks() {
    links.stream().filter(link -> link.bulk).forEach(SimLink::vanish);
  }

  /** Likewise, all its links. */
  public void silenceLinks() {
    List.copyOf(links).forEach(SimLink::vanish);
  }

  /** Ends the program. The operating system closes its connections. */
  public void kill() {
    program.end();
    acceptor = null;
    List.copyOf(links).forEach(SimLink::close);
  }

  /** Ends the program, and nobody is told. */
  public void cutPower() {
    powered = false;
    List.copyOf(links).forEach(SimLink::vanish);
    kill();
  }

  public Program boot() {
    powered = true;
    program = new Program(network.timeline(), network.random(), processor);
    return program;
  }

  /** Resets each of its connections with this probability. */
  public void resetLinks(double probability) {
    for (SimLink link : List.copyOf(links)) {
      if (network.random().chance(probability)) {
        link.reset();
      }
    }
  }

  Role role() {
    return role;
  }

  boolean powered() {
    return powered;
  }

  Link.@Nullable Listener acceptor() {
    return acceptor;
  }

  Set<SimLink> links() {
    return links;
  }

  @Override
  public String toString() {
    return address.substring(0, address.indexOf(':'));
  }
}
