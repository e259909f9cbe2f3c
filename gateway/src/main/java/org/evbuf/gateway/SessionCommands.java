package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;

/** What Redis clients send as they connect, check on a connection, and leave. */
final class SessionCommands {
  private static final Result WRONG_PASSWORD =
      Result.error("WRONGPASS", "This gateway has no such role and password.");

  /** The protocol requires it in the reply to HELLO. Only a jar knows it. */
  private static final String RELEASE =
      Objects.requireNonNullElse(
          SessionCommands.class.getPackage().getImplementationVersion(), "0.0.0");

  private SessionCommands() {}

  static CompletableFuture<Result> auth(Session session, Arguments arguments) {
    String user = arguments.remaining() > 1 ? arguments.text("role") : Session.NO_USER;
    String password = arguments.text("password");
    arguments.end();
    return completedFuture(session.authenticate(user, password) ? Result.OK : WRONG_PASSWORD);
  }

  static CompletableFuture<Result> hello(Session session, Arguments arguments) {
    int version = arguments.remaining() > 0 ? arguments.count("version") : session.respVersion;
    if (version != 2 && version != 3) {
      return completedFuture(Result.error("NOPROTO", "The protocol's version must be 2 or 3."));
    }
    while (arguments.remaining() > 0) {
      switch (arguments.keyword()) {
        case "AUTH" -> {
          if (!session.authenticate(arguments.text("role"), arguments.text("password"))) {
            return completedFuture(WRONG_PASSWORD);
          }
        }
        case "SETNAME" -> session.setName(arguments.text("name"));
        // Not quoted: it may be a misplaced password.
        default -> throw arguments.invalid("unknown keyword");
      }
    }
    if (!session.isAuthenticated()) {
      return completedFuture(Session.NOT_AUTHENTICATED);
    }
    session.respVersion = version;
    return completedFuture(
        out -> {
          out.map(3).text("server").text("evbuf").text("version").text(RELEASE);
          out.text("proto").integer(version);
        });
  }

  static CompletableFuture<Result> quit(Session session, Arguments arguments) {
    arguments.end();
    session.quitting = true;
    return completedFuture(Result.OK);
  }

  static CompletableFuture<Result> ping(Session session, Arguments arguments) {
    return arguments.remaining() == 0
        ? completedFuture(out -> out.status("PONG"))
        : echo(session, arguments);
  }

  static CompletableFuture<Result> echo(Session session, Arguments arguments) {
    byte[] message = arguments.bytes("message");
    arguments.end();
    return completedFuture(out -> out.bytes(message));
  }

  static CompletableFuture<Result> client(Session session, Arguments arguments) {
    String keyword = arguments.keyword();
    switch (keyword) {
      case "SETNAME" -> {
        String name = arguments.text("name");
        arguments.end();
        session.setName(name);
      }
      case "GETNAME" -> {
        arguments.end();
        String name = session.givenName();
        return completedFuture(name.isEmpty() ? RespWriter::nil : out -> out.text(name));
      }
      case "SETINFO" -> {
        if (arguments.keyword().equals("LIB-NAME")) {
          // Frameworks add their own names to it.
          String library = arguments.text("name").toLowerCase(Locale.ROOT);
          session.failsOnNestedError = library.contains("lettuce");
        }
      }
      default -> throw arguments.unknownKeyword(keyword);
    }
    return completedFuture(Result.OK);
  }

  /** Ties the connection to its cluster, which a program that reconnects expects to be the same. */
  static CompletableFuture<Result> cluster(Session session, Arguments arguments) {
    String expected = arguments.remaining() > 0 ? arguments.text("name") : null;
    arguments.end();
    // A new program must not be tied to a cluster that is already gone.
    return (expected == null ? session.client.reachCluster() : session.client.clusterId())
        .thenApply(ClusterMap::nameOf)
        .thenApply(
            name ->
                expected == null || expected.equals(name)
                    ? out -> out.text(name)
                    : Result.error(
                        Answer.WRONG_CLUSTER.name(),
                        "This gateway serves "
                            + name
                            + ", and not "
                            + Arguments.quote(expected)
                            + ". Make a new client to use it."));
  }

  /** ioredis sends no command until this has said that the server isn't loading. */
  static CompletableFuture<Result> info(Session session, Arguments sections) {
    return completedFuture(
        out -> out.text("# Server\r\nevbuf_version:" + RELEASE + "\r\nloading:0\r\n"));
  }

  static CompletableFuture<Result> help(Session session, Arguments arguments) {
    arguments.end();
    return completedFuture(
        out -> {
          out.array(Verb.ALL.size());
          Verb.ALL.forEach(verb -> out.status(verb.usage()));
        });
  }
}
