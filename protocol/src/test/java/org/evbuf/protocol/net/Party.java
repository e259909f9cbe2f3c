package org.evbuf.protocol.net;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Release;

/** One end of a handshake, with a record of its effects in place of a socket. */
final class Party implements Handshake.Effects {
  final Handshake handshake;
  final List<byte[]> sent = new ArrayList<>();
  Role opened;
  int level;
  String denial;
  Link.Ending ending;
  String turnedAway;
  boolean underTls;
  long clusterId;

  /** Stands for the TLS handshake: what the other end would have proved. */
  byte[] peerCertificate = new byte[0];

  private final Credentials credentials;

  Party(Credentials credentials) {
    this(credentials, Release.OWN);
  }

  Party(Credentials credentials, Release release) {
    this.credentials = credentials;
    handshake = new Handshake(credentials, release, this);
  }

  boolean done() {
    return opened != null || denial != null || turnedAway != null;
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
    node.receive(lastSent());
    receive(node.lastSent());
    if (!done()) {
      peerCertificate = node.ownCertificate();
      node.peerCertificate = ownCertificate();
      node.handshake.onTlsOpened();
      receive(node.lastSent());
    }
  }

  private byte[] ownCertificate() {
    return credentials.keyring().certificateOf(credentials.role());
  }

  @Override
  public void send(Handshake.Message message) {
    sent.add(Handshake.CODEC.encode(message));
  }

  @Override
  public void startTls() {
    underTls = true;
  }

  @Override
  public byte[] peerCertificate() {
    return peerCertificate;
  }

  @Override
  public void stopTls() {
    underTls = false;
  }

  @Override
  public boolean admit(Role role) {
    return true;
  }

  @Override
  public long clusterId() {
    return clusterId;
  }

  @Override
  public void open(Role role, int level) {
    opened = role;
    this.level = level;
  }

  @Override
  public void openToTurnAway(String mismatch) {
    turnedAway = mismatch;
  }

  @Override
  public void fail(Link.Ending ending, String reason) {
    this.ending = ending;
    denial = reason;
  }
}
