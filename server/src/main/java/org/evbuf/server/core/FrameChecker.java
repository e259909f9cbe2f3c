package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.IoThreads;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.store.CheckedBytes;
import org.evbuf.server.store.Frame;
import org.evbuf.server.support.EarlyFingerprints;
import org.evbuf.server.support.Fingerprinter;
import org.jspecify.annotations.Nullable;

/**
 * Decodes frames, and marks the payloads that are intact as {@link CheckedBytes}. It needs nothing
 * of the node's state, so the outcome is the same whether an I/O thread runs it or the core does.
 */
public final class FrameChecker implements IoThreads.Checker {
  /** A frame that has been through a checker. */
  private static final class Decoded extends WrappedByteBuf {
    final Object message;

    Decoded(ByteBuf frame, Object message) {
      super(frame);
      this.message = message;
    }
  }

  private final FragmentHasher hasher = new FragmentHasher();
  private final ConcurrentMap<Integer, Fingerprinter> lastByGroup = new ConcurrentHashMap<>();

  /** Other messages wait as bytes, since their objects may be many times as large. */
  @Override
  public @Nullable ByteBuf check(Role sender, ByteBuf frame) {
    if (sender == Role.NODE) {
      return new Decoded(frame, packetIn(frame.slice()));
    }
    Call call = callIn(frame.slice());
    return call.request() instanceof Request.Put ? new Decoded(frame, call) : null;
  }

  Call callIn(ByteBuf frame) {
    if (frame instanceof Decoded decoded) {
      return (Call) decoded.message;
    }
    Call call = Call.CODEC.decode(frame);
    if (!(call.request() instanceof Request.Put put) || !areIntact(put.fragments())) {
      return call;
    }
    ByteBuf values =
        new CheckedBytes.Values(
            put.fragments().values(), new EarlyFingerprints(put, lastByGroup, hasher));
    return new Call(
        call.id(), call.clusterId(), call.lineage(), call.dialled(), put.withValues(values));
  }

  private boolean areIntact(Fragments fragments) {
    FragmentTable rows = fragments.rows();
    ByteBuf values = fragments.values();
    for (int row = 0, at = values.readerIndex(); row < rows.count(); at += rows.length(row++)) {
      if (!hasher.matches(rows.checksum(row), values, at, rows.length(row))) {
        return false;
      }
    }
    return true;
  }

  Packet packetIn(ByteBuf frame) {
    if (frame instanceof Decoded decoded) {
      return (Packet) decoded.message;
    }
    Packet packet = Packet.CODEC.decode(frame);
    return packet.isBulk()
        ? packet.with(packet.messages().stream().map(FrameChecker::checked).toList())
        : packet;
  }

  static PeerMessage checked(PeerMessage message) {
    if (!(message instanceof PeerMessage.Entries entries)) {
      return message;
    }
    for (Frame entry : Frame.allIn(entries.spans())) {
      if (!entry.valuesIntact()) {
        return message;
      }
    }
    List<ByteBuf> spans = new ArrayList<>(entries.spans());
    spans.replaceAll(CheckedBytes.Frames::new);
    return new PeerMessage.Entries(entries.group(), entries.header(), entries.termsHash(), spans);
  }
}
