package org.evbuf.protocol.net;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;

/** One end of a handshake, with a record of its effects in place of a socket. */
final class Party implements Handshake.Effects {
  final Handshake handshake;
  final List<byte[]> sent = new ArrayList<>();
  Role opened;
  String denial;

  Party(Credentials credentials) {
    handshake = new Handshake(credentials, this);
  }

  boolean done() {
    return opened != null || denial != null;
  }

  byte[] lastSent() {
    return sent.get(sent.size() - 1);
  }

  void receive(byte[] frame) {
    handshake.onFrame(Unpooled.wrappedBuffer(frame));
  }

  /** Dials the other party, and carries on until this one is done. */
  void shakeHandsWith(Party node) {
    handshake.greet();
    while (!done()) {
      node.receive(lastSent());
      receive(node.lastSent());
    }
  }

  @Override
  public void send(Handshake.Message message) {
    sent.add(Handshake.CODEC.encode(message));
  }

  @Override
  public void startTls() {}

  @Override
  public boolean admit(Role role) {
    return true;
  }

  @Override
  public void open(Role role) {
    opened = role;
  }

  @Override
  public void fail(Link.Ending ending, String reason) {
    denial = reason;
  }
}
