package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import java.security.MessageDigest;
import java.util.Arrays;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Tag;

/**
 * One end's part in opening a link. It does no I/O.
 *
 * <pre>
 * dialler                           node
 *   Hello(version, role, nonce) ->
 *                               <-  Challenge(nonce)     (without credentials: Welcome, and done)
 *   ......... both start TLS here, if their credentials say so .........
 *   Proof                       ->
 *                               <-  Welcome(signature)
 * </pre>
 *
 * <p>The node may send Refusal or Crowded instead. The proof and the signature are those of SCRAM
 * (RFC 5802, section 3) over the first two messages, without its key stretching, as keys are
 * random. The Hello is in the clear so that a mismatch gets a reason; neither end takes the other's
 * word for whether to use TLS.
 */
final class Handshake {
  static final int MAX_FRAME_BYTES = 256;
  static final Codec<Message> CODEC = Codec.of(Message.class);

  /** "evbf". */
  static final int MAGIC = 0x65766266;

  private static final int CLIENT_VERSION = 2;

  /** Apart from the clients', as nodes send each other items in the disk's format. */
  private static final int NODE_VERSION = 4;

  private static final String CROWDED = "too many clients are connected to the node";

  /** What a handshake asks of its link. */
  interface Effects {
    void send(Message message);

    void startTls();

    /** Whether the node has room for a link whose role is now certain. */
    boolean admit(Role role);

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
  record Challenge(byte[] nonce) implements Message {}

  @Tag(4)
  record Proof(byte[] maskedKey) implements Message {}

  @Tag(5)
  record Welcome(byte[] signature) implements Message {}

  @Tag(6)
  record Crowded() implements Message {}

  record Introduction(Role role, boolean secured, long setId, byte[] nonce) {
    static final Codec<Introduction> CODEC = Codec.of(Introduction.class);
  }

  private final Credentials own;
  private final Effects effects;
  private Class<? extends Message> expected = Hello.class;
  private boolean dialler;
  private Role role;
  private byte[] transcript = new byte[0];

  /** Waits for a Hello, unless {@link #greet} comes first. */
  Handshake(Credentials own, Effects effects) {
    this.own = own;
    this.effects = effects;
    this.role = own.role();
  }

  /** Starts as the dialler. */
  void greet() {
    dialler = true;
    expected = own.secured() ? Challenge.class : Welcome.class;
    transcript =
        Introduction.CODEC.encode(
            own.secured()
                ? new Introduction(role, true, own.keyring().setId(), Digests.random())
                : new Introduction(role, false, 0, new byte[0]));
    effects.send(new Hello(MAGIC, versionOf(role), transcript));
  }

  /** Takes frames until it has opened or denied the link. Throws {@link MalformedException}. */
  void onFrame(ByteBuf frame) {
    Message message = CODEC.decode(frame);
    if (dialler && message instanceof Refusal refusal) {
      // The text comes from a stranger and ends up in logs.
      effects.fail(Link.Ending.DENIED, refusal.reason.replaceAll("[^ -~]", "?"));
    } else if (dialler && message instanceof Crowded) {
      effects.fail(Link.Ending.UNREACHABLE, CROWDED);
    } else if (!expected.isInstance(message)) {
      throw new MalformedException("a " + message.getClass().getSimpleName() + " out of turn");
    } else if (message instanceof Hello hello) {
      onHello(hello);
    } else if (message instanceof Challenge challenge) {
      onChallenge(challenge);
    } else if (message instanceof Proof proof) {
      onProof(proof);
    } else if (message instanceof Welcome welcome) {
      onWelcome(welcome);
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
    transcript = hello.introduction;
    if (hello.version != versionOf(role)) {
      refuseVersion(hello);
    } else if (theirs.secured != own.secured()) {
      refuse(own.secured() ? "the node needs credentials" : "the node runs without credentials");
    } else if (!own.secured()) {
      welcome(new byte[0]);
    } else if (theirs.setId != own.keyring().setId()) {
      refuse("the credentials were not generated together with the node's");
    } else {
      Challenge challenge = new Challenge(Digests.random());
      effects.send(challenge);
      afterChallenge(challenge, Proof.class);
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

  private void onChallenge(Challenge challenge) {
    afterChallenge(challenge, Welcome.class);
    effects.send(new Proof(mask(own.keyring().linkKey())));
  }

  private void afterChallenge(Challenge challenge, Class<? extends Message> next) {
    transcript = Digests.hmac(Digests.hash(transcript), challenge.nonce);
    expected = next;
    if (own.tls()) {
      effects.startTls();
    }
  }

  private void onProof(Proof proof) {
    if (MessageDigest.isEqual(Digests.hash(mask(proof.maskedKey)), verifier().linkKeyHash())) {
      welcome(signature());
    } else {
      refuse("the credentials don't prove the role " + role);
    }
  }

  private void onWelcome(Welcome welcome) {
    if (!own.secured() || MessageDigest.isEqual(welcome.signature, signature())) {
      effects.open(role);
    } else {
      effects.fail(Link.Ending.DENIED, "the other end didn't prove that it is a node");
    }
  }

  /** Hides a link key, or uncovers a hidden one. */
  private byte[] mask(byte[] key) {
    byte[] pad = Digests.hmac(verifier().linkKeyHash(), transcript);
    byte[] masked = Arrays.copyOf(key, pad.length);
    for (int i = 0; i < pad.length; i++) {
      masked[i] ^= pad[i];
    }
    return masked;
  }

  private byte[] signature() {
    return Digests.hmac(verifier().answerKey(), transcript);
  }

  private Keyring.Verifier verifier() {
    return own.keyring().verifierOf(role);
  }

  private void welcome(byte[] signature) {
    if (effects.admit(role)) {
      effects.send(new Welcome(signature));
      effects.open(role);
    } else {
      effects.send(new Crowded());
      effects.fail(Link.Ending.UNREACHABLE, CROWDED);
    }
  }

  private void refuse(String reason) {
    effects.send(new Refusal(reason));
    effects.fail(Link.Ending.DENIED, reason);
  }
}
