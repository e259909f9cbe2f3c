package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.Objects;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One end's part in opening a link. It does no I/O.
 *
 * <pre>
 * dialler                             node
 *   Hello(version, role, set id) ->
 *                                 <-  StartTls    (without credentials: Welcome, and done)
 *   ........ mutual TLS, in which each end shows its role's certificate ........
 *                                 <-  Welcome
 * </pre>
 *
 * <p>The node may send Refusal or Crowded instead. The Hello is in the clear so that a mismatch
 * gets a reason, and nothing in it is believed until TLS has proved it. If the credentials say that
 * links aren't encrypted, both ends leave TLS after the Welcome; neither takes the other's word for
 * that.
 *
 * <p>A node that dials for a client sends HelloFor, and gets WelcomeFor. That repeats the client's
 * role under TLS, so nobody on the path can have changed it. On a link for payloads a node sends
 * BulkHello, which only chooses the thread that serves it.
 */
final class Handshake {
  static final int MAX_FRAME_BYTES = 256;
  static final Codec<Message> CODEC = Codec.of(Message.class);

  /** "evbf". */
  static final int MAGIC = 0x65766266;

  private static final int CLIENT_VERSION = 16;

  /** Apart from the clients', as nodes send each other items in the disk's format. */
  private static final int NODE_VERSION = 18;

  private static final String CROWDED = "too many clients are connected to the node";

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

    void open(Role role);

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

  @Tag(5)
  record Welcome() implements Message {}

  @Tag(6)
  record Crowded() implements Message {}

  @Tag(7)
  record HelloFor(Role client, Hello hello) implements Message {}

  @Tag(8)
  record WelcomeFor(Role client) implements Message {}

  @Tag(9)
  record BulkHello(Hello hello) implements Message {}

  record Introduction(Role role, boolean secured, long setId) {
    static final Codec<Introduction> CODEC = Codec.of(Introduction.class);
  }

  private final Credentials own;
  private final Effects effects;

  /** Null while a node waits for the TLS handshake. */
  private @Nullable Class<? extends Message> expected = Hello.class;

  /** The set that the dialler has named. The link keeps to it, whatever becomes of the file. */
  private @Nullable LinkKeys keys;

  private boolean dialler;
  private boolean bulk;
  private Role role;

  /** The role of the client for which a node dials, if it does. */
  private @Nullable Role client;

  /** Waits for a Hello, unless {@link #greet} comes first. */
  Handshake(Credentials own, Effects effects) {
    this.own = own;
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
    expected = own.secured() ? StartTls.class : welcomeMessage().getClass();
    keys = own.secured() ? own.used() : null;
    Introduction introduction =
        new Introduction(role, own.secured(), keys == null ? 0 : keys.setId());
    Hello hello = new Hello(MAGIC, versionOf(role), Introduction.CODEC.encode(introduction));
    effects.send(
        client != null ? new HelloFor(client, hello) : bulk ? new BulkHello(hello) : hello);
  }

  /** The dialler's, which is proved only once the link is open. */
  Role role() {
    return client == null ? role : client;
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
    Message message = CODEC.decode(frame);
    if (dialler && message instanceof Refusal refusal) {
      // The text comes from an unauthenticated peer and ends up in logs, so it is sanitised.
      effects.fail(Link.Ending.DENIED, refusal.reason.replaceAll("[^ -~]", "?"));
    } else if (dialler && message instanceof Crowded) {
      effects.fail(Link.Ending.UNREACHABLE, CROWDED);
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
      expected = welcomeMessage().getClass();
      effects.startTls();
    } else if (!message.equals(welcomeMessage())) {
      effects.fail(Link.Ending.DENIED, "the other end took the link for another role's");
    } else if (!own.secured() || peerIs(Role.NODE)) {
      open();
    } else {
      effects.fail(Link.Ending.DENIED, "the other end didn't prove that it is a node");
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
    } else if (hello.version != CLIENT_VERSION && hello.version != NODE_VERSION) {
      refuseVersion(hello);
      return;
    }
    Introduction theirs = Introduction.CODEC.decode(hello.introduction);
    role = theirs.role;
    keys = own.secured() ? own.accepted(theirs.setId).orElse(null) : null;
    if (hello.version != versionOf(role)) {
      refuseVersion(hello);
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
    } else {
      expected = null;
      effects.send(new StartTls());
      effects.startTls();
    }
  }

  private static int versionOf(Role role) {
    return role == Role.NODE ? NODE_VERSION : CLIENT_VERSION;
  }

  private void refuseVersion(Hello hello) {
    refuse(
        "the node speaks protocol version %d to clients and %d to nodes, not %d"
            .formatted(CLIENT_VERSION, NODE_VERSION, hello.version));
  }

  private boolean peerIs(Role wanted) {
    return Arrays.equals(effects.peerCertificate(), keys().keyring().certificateOf(wanted));
  }

  private void welcome() {
    if (effects.admit(role())) {
      expected = null;
      Runnable rest =
          () -> {
            effects.send(welcomeMessage());
            open();
          };
      if (bulk || role() != Role.NODE) {
        effects.settle(rest);
      } else {
        rest.run();
      }
    } else {
      effects.send(new Crowded());
      effects.fail(Link.Ending.UNREACHABLE, CROWDED);
    }
  }

  private Message welcomeMessage() {
    return client == null ? new Welcome() : new WelcomeFor(client);
  }

  private void open() {
    if (keys != null && !keys.keyring().tls()) {
      effects.stopTls();
    }
    effects.open(role());
  }

  private void refuse(String reason) {
    effects.send(new Refusal(Denials.naming(effects.clusterId(), reason)));
    effects.fail(Link.Ending.DENIED, reason);
  }
}
