package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Release;
import org.evbuf.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One end's part in opening a link. It does no I/O.
 *
 * <pre>
 * dialler                             node
 *   Hello(release, role, set id) ->
 *                                 <-  StartTls    (without credentials: Welcome, and done)
 *   ........ mutual TLS, in which each end shows its role's certificate ........
 *                                 <-  Welcome(both releases)
 * </pre>
 *
 * <p>The node may send Mismatch, Refusal or Crowded instead. The Hello is in the clear so that a
 * mismatch gets a reason, and nothing in it is believed until TLS has proved it. If the credentials
 * say that links aren't encrypted, both ends leave TLS after the Welcome; neither takes the other's
 * word for that.
 *
 * <p>The link has the highest level that both releases speak. A node that dials for a client sends
 * HelloFor. The Welcome repeats the dialler's release and the client's role under TLS, so nobody on
 * the path can have changed them. On a link for payloads a node sends BulkHello, which only chooses
 * the thread that serves it.
 *
 * <p>All releases share these messages. A later one may append to them, so bytes that follow a
 * message or an introduction are ignored.
 */
final class Handshake {
  static final int MAX_FRAME_BYTES = 256;
  static final Codec<Message> CODEC = Codec.of(Message.class);

  /** "evbf". */
  static final int MAGIC = 0x65766266;

  /** The first whose introduction begins with a {@link Release}. Levels say the rest. */
  static final int VERSION = 18;

  /** How a node from before levels begins to refuse another version. */
  private static final String FORMER_MISMATCH = "the node speaks protocol version ";

  /** What a handshake asks of its link. */
  interface Effects {
    void send(Message message);

    /** Once the TLS handshake is done, a node's link calls {@link Handshake#onTlsOpened}. */
    void startTls();

    /** The certificate whose key the other end has proved, in DER; empty if there is none. */
    byte[] peerCertificate();

    /** Leaves TLS and continues unencrypted. No TLS record is in flight toward this end. */
    void stopTls();

    /** Whether the node has room for a link whose role is now certain. */
    boolean admit(Role role);

    /** Goes on with an admitted link that will carry payloads, perhaps on another thread. */
    default void settle(Runnable rest) {
      rest.run();
    }

    /** The node's cluster, or 0. */
    long clusterId();

    void open(Role role, int level);

    /** Opens the link for {@link OutdatedClients} alone. */
    void openToTurnAway(String mismatch);

    void fail(Link.Ending ending, String reason);
  }

  sealed interface Message {}

  /** Every version starts with these two numbers, and can read a {@link Refusal}. */
  @Tag(1)
  record Hello(int magic, int version, byte[] introduction) implements Message {}

  @Tag(2)
  record Refusal(String reason) implements Message {}

  @Tag(3)
  record StartTls() implements Message {}

  /** For {@link OutdatedClients}. */
  @Tag(5)
  record FormerWelcome() implements Message {}

  @Tag(6)
  record Crowded() implements Message {}

  @Tag(7)
  record HelloFor(Role client, Hello hello) implements Message {}

  @Tag(9)
  record BulkHello(Hello hello) implements Message {}

  @Tag(10)
  record Welcome(Release node, Release dialler, Optional<Role> client) implements Message {}

  /** The releases share no level. {@code clusterId} is as in {@link Denials}. */
  @Tag(11)
  record Mismatch(Release node, long clusterId) implements Message {}

  record Introduction(Role role, boolean secured, long setId) {
    static final Codec<Introduction> CODEC = Codec.of(Introduction.class);
  }

  private static final Codec<Release> RELEASE = Codec.of(Release.class);

  private final Credentials own;
  private final Release release;
  private final Effects effects;

  /** Null while a node waits for the TLS handshake. */
  private @Nullable Class<? extends Message> expected = Hello.class;

  /** The set that the dialler has named. The link keeps to it, whatever becomes of the file. */
  private @Nullable LinkKeys keys;

  /** The other end's, once it has named it. */
  private Release other = Release.BEFORE_LEVELS;

  private boolean dialler;
  private boolean bulk;
  private Role role;

  /** The role of the client for which a node dials, if it does. */
  private @Nullable Role client;

  /** Waits for a Hello, unless {@link #greet} comes first. */
  Handshake(Credentials own, Release release, Effects effects) {
    this.own = own;
    this.release = release;
    this.effects = effects;
    this.role = own.role();
  }

  /** Call before {@link #greet}. */
  void actFor(Role client) {
    this.client = client;
  }

  /** Says that the link will carry a node's payloads. Call before {@link #greet}. */
  void announceBulk() {
    bulk = true;
  }

  /** Starts as the dialler. */
  void greet() {
    dialler = true;
    expected = own.secured() ? StartTls.class : Welcome.class;
    keys = own.secured() ? own.used() : null;
    Introduction introduction =
        new Introduction(role, own.secured(), keys == null ? 0 : keys.setId());
    ByteBuf both =
        Unpooled.wrappedBuffer(RELEASE.encode(release), Introduction.CODEC.encode(introduction));
    Hello hello = new Hello(MAGIC, VERSION, ByteBufUtil.getBytes(both));
    effects.send(
        client != null ? new HelloFor(client, hello) : bulk ? new BulkHello(hello) : hello);
  }

  /** The dialler's, which is proved only once the link is open. */
  Role role() {
    return client == null ? role : client;
  }

  Release otherRelease() {
    return other;
  }

  boolean isForAClient() {
    return client != null;
  }

  /** For {@link Effects#startTls}. */
  SslContext sslContext() {
    return Objects.requireNonNull(dialler ? keys().dialler() : keys().acceptor());
  }

  /** Whether the link's set is one that this end no longer dials with, or no longer accepts. */
  boolean isOutdated() {
    return keys != null
        && (dialler ? own.used().setId() != keys.setId() : own.accepted(keys.setId()).isEmpty());
  }

  /** Whether the other end has dialled with a set that this end accepts, but doesn't use. */
  boolean isOfOtherSet() {
    return keys != null && !dialler && own.used().setId() != keys.setId();
  }

  private LinkKeys keys() {
    return Objects.requireNonNull(keys);
  }

  /** Takes frames until it has opened or denied the link. Throws {@link MalformedException}. */
  void onFrame(ByteBuf frame) {
    Message message = CODEC.read(frame);
    if (dialler && message instanceof Refusal refusal) {
      // The text comes from an unauthenticated peer and ends up in logs, so it is sanitised.
      onRefusal(refusal.reason.replaceAll("[^ -~]", "?"));
    } else if (dialler && message instanceof Mismatch mismatch) {
      other = mismatch.node;
      effects.fail(Link.Ending.MISMATCHED, Denials.naming(mismatch.clusterId, mismatch()));
    } else if (dialler && message instanceof Crowded) {
      effects.fail(Link.Ending.UNREACHABLE, Denials.CROWDED);
    } else if (Hello.class.equals(expected) && message instanceof HelloFor deputy) {
      client = deputy.client;
      onHello(deputy.hello);
    } else if (Hello.class.equals(expected) && message instanceof BulkHello peer) {
      bulk = true;
      onHello(peer.hello);
    } else if (expected == null || !expected.isInstance(message)) {
      throw new MalformedException("a " + message.getClass().getSimpleName() + " out of turn");
    } else if (message instanceof Hello hello) {
      onHello(hello);
    } else if (message instanceof StartTls) {
      expected = Welcome.class;
      effects.startTls();
    } else {
      onWelcome((Welcome) message);
    }
  }

  private void onRefusal(String reason) {
    if (reason.startsWith(FORMER_MISMATCH)) {
      effects.fail(Link.Ending.MISMATCHED, Denials.reworded(reason, mismatch()));
    } else {
      effects.fail(Link.Ending.DENIED, reason);
    }
  }

  private void onWelcome(Welcome welcome) {
    other = welcome.node;
    if (own.secured() && !peerIs(Role.NODE)) {
      effects.fail(Link.Ending.DENIED, "the other end didn't prove that it is a node");
    } else if (!welcome.client.equals(Optional.ofNullable(client))) {
      effects.fail(Link.Ending.DENIED, "the other end took the link for another role's");
    } else if (!welcome.dialler.equals(release) || release.levelWith(other).isEmpty()) {
      effects.fail(Link.Ending.UNREACHABLE, "the other end took the link for another release's");
    } else {
      open();
    }
  }

  /** The node's last step, when the dialler has proved the key of a certificate. */
  void onTlsOpened() {
    if (peerIs(role)) {
      welcome();
    } else {
      refuse("the credentials don't prove the role " + role);
    }
  }

  private void onHello(Hello hello) {
    if (hello.magic != MAGIC) {
      throw new MalformedException("not the evbuf protocol");
    }
    ByteBuf introduction = Unpooled.wrappedBuffer(hello.introduction);
    if (hello.version >= VERSION) {
      other = RELEASE.read(introduction);
      if (release.levelWith(other).isEmpty()) {
        effects.send(new Mismatch(release, effects.clusterId()));
        effects.fail(Link.Ending.MISMATCHED, mismatch());
        return;
      }
    }
    Introduction theirs = Introduction.CODEC.read(introduction);
    role = theirs.role;
    keys = own.secured() ? own.accepted(theirs.setId).orElse(null) : null;
    if (otherIsOutdated() && role == Role.NODE) {
      effects.send(new Refusal(Denials.naming(effects.clusterId(), mismatch())));
      effects.fail(Link.Ending.MISMATCHED, mismatch());
    } else if (client != null && role != Role.NODE) {
      refuse("only a node may dial for a client");
    } else if (theirs.secured != own.secured()) {
      refuse(own.secured() ? "the node needs credentials" : "the node runs without credentials");
    } else if (!own.secured()) {
      welcome();
    } else if (own.role() != Role.NODE) {
      refuse("the other end has the credentials of a client, not of a node");
    } else if (keys == null) {
      refuse("the credentials were not generated together with the node's, or have been replaced");
    } else if (!keys.keyring().roles().contains(role)) {
      refuse("the node's credentials lack the role " + role + ": see evbuf credentials --upgrade");
    } else {
      expected = null;
      effects.send(new StartTls());
      effects.startTls();
    }
  }

  private boolean otherIsOutdated() {
    return other.equals(Release.BEFORE_LEVELS);
  }

  /** Both ends say the same. */
  private String mismatch() {
    Release node = dialler ? other : release;
    Release caller = dialler ? release : other;
    return "the node runs release %s and its caller %s, which can't talk: upgrade the %s"
        .formatted(node, caller, node.highestLevel() < caller.highestLevel() ? "node" : "caller");
  }

  private boolean peerIs(Role wanted) {
    return Arrays.equals(effects.peerCertificate(), keys().keyring().certificateOf(wanted));
  }

  private void welcome() {
    expected = null;
    if (!effects.admit(role())) {
      effects.send(new Crowded());
      effects.fail(Link.Ending.UNREACHABLE, Denials.CROWDED);
    } else if (otherIsOutdated()) {
      effects.send(new FormerWelcome());
      leaveTlsIfUnwanted();
      effects.openToTurnAway(mismatch());
    } else if (bulk || role() != Role.NODE) {
      effects.settle(this::welcomeAndOpen);
    } else {
      welcomeAndOpen();
    }
  }

  private void welcomeAndOpen() {
    effects.send(new Welcome(release, other, Optional.ofNullable(client)));
    open();
  }

  private void open() {
    leaveTlsIfUnwanted();
    effects.open(role(), release.levelWith(other).orElseThrow());
  }

  private void leaveTlsIfUnwanted() {
    if (keys != null && !keys.keyring().tls()) {
      effects.stopTls();
    }
  }

  private void refuse(String reason) {
    effects.send(new Refusal(Denials.naming(effects.clusterId(), reason)));
    effects.fail(Link.Ending.DENIED, reason);
  }
}
