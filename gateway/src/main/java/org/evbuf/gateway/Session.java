package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Requester;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Queues;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;

/** What one connection's commands share. Only the connection's thread calls it. */
final class Session {
  /** Redis clients know this name, and {@code WRONGPASS}. */
  static final Result NOT_AUTHENTICATED =
      Result.error("NOAUTH", "Send AUTH with your role's password first.");

  /** What Redis clients send when they have a password and no user name. */
  static final String NO_USER = "default";

  private static final SecureRandom LOOP_IDS = new SecureRandom();

  EvbufClient client;

  /** Whether {@link #client} has answered a command, which ties the connection to its cluster. */
  private boolean tiedToCluster;

  final MemoryBudget memory;
  private final ClientPool pool;
  private ClusterFollower cluster;

  /** The name that it had at its first command for the cluster, which chose its client. */
  private @Nullable String joinedAs;

  final ScheduledExecutorService thread;
  final Requester connection;
  private final Credentials credentials;

  /** Never 0, which would stand for the whole gateway. */
  final long worker = ThreadLocalRandom.current().nextLong(1, RespWriter.MAX_EXACT_INTEGER);

  /** The address that the connection came from. */
  private final String host;

  private String givenName = "";
  private @Nullable Role role;
  private String password = "";
  int respVersion = 2;

  /** Whether its library would take an error inside an array for the whole command's. */
  boolean failsOnNestedError;

  boolean quitting;

  final WriterWatch writer = new WriterWatch();

  /** The latest wait for a claim or for the busy signal, which a closing connection gives up. */
  private Future<?> longWait = completedFuture(null);

  /** The whole gateway's worker loops, by their numbers. Any thread may use it. */
  final Map<Long, RelayedLoop> loops;

  /** The number of the loop that this connection has opened, or 0. */
  private long loopId;

  private @Nullable OrderDialogue dialogue;

  Session(
      ClientPool pool,
      ScheduledExecutorService thread,
      Requester connection,
      String host,
      Credentials credentials,
      MemoryBudget memory,
      Map<Long, RelayedLoop> loops) {
    this.loops = loops;
    this.host = host;
    this.memory = memory;
    this.pool = pool;
    this.cluster = pool.first();
    this.thread = thread;
    this.connection = connection;
    this.client = cluster.current();
    this.credentials = credentials;
    role = credentials.secured() ? null : credentials.role();
  }

  /**
   * Its readout's or worker's name. The default leaves out the port, so that a client that
   * reconnects stays the same.
   */
  String name() {
    return givenName.isEmpty() ? host : givenName;
  }

  /** Empty if it has given none. */
  String givenName() {
    return givenName;
  }

  void setName(String name) {
    givenName = ClientName.of(name);
  }

  /** Replaces the connection's worker loop, and returns a number for it that nobody can guess. */
  long open(RelayedLoop loop) {
    closeLoop();
    loopId = LOOP_IDS.nextLong(1, RespWriter.MAX_EXACT_INTEGER);
    loops.put(loopId, loop);
    return loopId;
  }

  RelayedLoop loop() {
    RelayedLoop loop = loops.get(loopId);
    if (loop == null) {
      throw new EvbufException(Answer.INVALID, "this connection has no loop: send EV.WORK first");
    }
    return loop;
  }

  /** Gives the wait up if the connection closes. The session doesn't keep its result alive. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each only ends the other.
  void cancelOnClose(CompletableFuture<?> wait) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    over.whenComplete((done, cancelled) -> wait.cancel(false));
    wait.whenComplete((result, failure) -> over.complete(null));
    longWait = over;
  }

  /** Gives up the order before it, if that is unfinished. */
  void begin(OrderDialogue next) {
    abandonOrder();
    dialogue = next;
  }

  @Nullable OrderDialogue dialogue() {
    return dialogue;
  }

  void close() {
    longWait.cancel(false);
    closeLoop();
    abandonOrder();
    if (joinedAs != null) {
      pool.leave(joinedAs);
    }
  }

  private void abandonOrder() {
    if (dialogue != null) {
      dialogue.abandon();
    }
  }

  private void closeLoop() {
    RelayedLoop loop = loops.remove(loopId);
    if (loop != null) {
      loop.close();
    }
  }

  /** The password alone names the role. A user name, if there is one, must agree. */
  boolean authenticate(String user, String password) {
    if (!credentials.secured()) {
      throw new EvbufException(Answer.INVALID, "this gateway was started without credentials");
    }
    this.password = password;
    role =
        credentials
            .roleOfPassword(password)
            .filter(found -> found != Role.NODE)
            .filter(found -> user.equals(NO_USER) || user.equalsIgnoreCase(found.name()))
            .orElse(null);
    return isAuthenticated();
  }

  boolean isAuthenticated() {
    return role != null;
  }

  /** Whether the set of credentials that it proved its role in is no longer accepted. */
  boolean isOutdated() {
    return credentials.secured() && role != null && credentials.roleOfPassword(password).isEmpty();
  }

  /**
   * The refusal of a command that the connection's role or the gateway's doesn't allow. No node
   * would deny one that the gateway answers itself.
   */
  Optional<Result> denialOf(Supplier<String> command, Predicate<Role> allows) {
    if (role == null) {
      return Optional.of(NOT_AUTHENTICATED);
    } else if (!allows.test(role)) {
      return Optional.of(denial("the role", role, command.get()));
    } else if (!allows.test(credentials.role())) {
      return Optional.of(denial("this gateway's role", credentials.role(), command.get()));
    }
    return Optional.empty();
  }

  /** The gateway's client may have a wider role than the connection, so no node would deny this. */
  Optional<Result> denialOfClaims(Queue queue) {
    return denialOf(
        () -> queue == Queue.KEPT ? "KEPT, which is for archivers" : "claims without KEPT",
        each -> each.queues().has(queue));
  }

  /** The action, for no claim that the connection's role couldn't have made. */
  Action withinRole(Action action) {
    return action.within(role == null ? Queues.NONE : role.queues());
  }

  private static Result denial(String whose, Role role, String command) {
    return Result.of(
        Answer.DENIED,
        whose + " " + role.name().toLowerCase(Locale.ROOT) + " may not use " + command);
  }

  /** Checks a command and starts it. The future never fails. */
  CompletableFuture<Result> start(Command command) {
    Verb verb = command.verb();
    if (verb == null) {
      // Redis clients try optional commands as they connect, and know this wording.
      String name = Arguments.quote(new String(command.words().get(0), StandardCharsets.UTF_8));
      return completedFuture(Result.error("ERR", "unknown command " + name + ". Try EV.HELP."));
    }
    Predicate<Role> allows = verb.allows();
    Optional<Result> denial = allows == null ? Optional.empty() : denialOf(verb::name, allows);
    if (denial.isPresent()) {
      return completedFuture(denial.get());
    }
    if (joinedAs == null && verb.asksCluster()) {
      joinedAs = name();
      cluster = pool.join(joinedAs);
      client = cluster.current();
    }
    return tiedToCluster || !verb.asksCluster()
        ? run(verb, command)
        : runOnCurrentCluster(verb, command);
  }

  /**
   * The gateway may first learn that the cluster was formed anew from a new connection's first
   * commands, which are then run again on the new cluster. An older connection's are not, because
   * its runs and tokens belong to the former one.
   */
  private CompletableFuture<Result> runOnCurrentCluster(Verb verb, Command command) {
    EvbufClient asked = client;
    return run(verb, command)
        .thenComposeAsync(
            result -> {
              boolean stillInUse = asked == client;
              if (result instanceof Result.WrongCluster refusal && !(tiedToCluster && stillInUse)) {
                client = stillInUse ? cluster.replace(asked, refusal.message()) : client;
                return runOnCurrentCluster(verb, command);
              }
              tiedToCluster |= stillInUse && !(result instanceof Result.Unreached);
              return completedFuture(result);
            },
            thread);
  }

  /** Hangs up after an overtaken order, since the commands behind it may be as old. */
  private Result refusalOf(Throwable failure) {
    Result refusal = Result.of(failure);
    if (!EvbufException.of(failure).detail().contains(OrderOrigin.OVERTAKEN)) {
      return refusal;
    }
    return out -> {
      refusal.writeTo(out);
      quitting = true;
    };
  }

  private CompletableFuture<Result> run(Verb verb, Command command) {
    try {
      return verb.handler()
          .start(this, new Arguments(command, verb.usage()))
          .exceptionally(this::refusalOf);
    } catch (EvbufException refusal) {
      return completedFuture(Result.of(refusal));
    } catch (IllegalArgumentException badSetting) {
      return completedFuture(Result.of(Answer.INVALID, String.valueOf(badSetting.getMessage())));
    }
  }
}
