package org.evbuf.gateway;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/**
 * The table of commands.
 *
 * @param usage the name, then the arguments
 * @param allows the roles that may use it, or null if it needs no authentication
 */
record Verb(String usage, @Nullable Predicate<Role> allows, Overlap overlap, Handler handler) {
  /**
   * Starts a command, on its connection's thread. It throws before doing anything, or not at all.
   */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<Result> start(Session session, Arguments arguments);
  }

  /** An operator's command that could undo a later one, if it acted after its client gave it up. */
  @FunctionalInterface
  interface Order extends Handler {
    CompletableFuture<Result> give(Admin admin, Arguments arguments);

    @Override
    default CompletableFuture<Result> start(Session session, Arguments arguments) {
      return give(session.client.admin().onBehalfOf(session.connection), arguments);
    }
  }

  /**
   * Neighbours in a pipeline run at once if they are of one kind. Otherwise a command waits for
   * those before it, so a read sees the puts that were sent before it.
   */
  enum Overlap {
    PUTS(Integer.MAX_VALUE),
    /** Few, as each may hold a large reply. */
    READS(8),
    RENEWALS(Integer.MAX_VALUE),
    ENDINGS(Integer.MAX_VALUE),
    GATHERED(Integer.MAX_VALUE),
    NONE(1);

    final int mostAtOnce;

    Overlap(int mostAtOnce) {
      this.mostAtOnce = mostAtOnce;
    }
  }

  // A command is allowed to the roles that a node allows the request behind it. A claim
  // checks its queue itself.
  private static final Request PUT = new Request.Put(0, 0, Fragments.NONE);
  private static final Request READ = new Request.Read(0, 0, 0, 0, 0, 0, Selection.ALL, 0, 0);
  private static final Request LIST = new Request.FindClaim(0, 0, 0);
  private static final Request ACT = new Request.Act(0, List.of());
  private static final Request ORDER = new Request.CloseRun(0);

  static final List<Verb> ALL =
      List.of(
          of("EV.PUT run event[:type] subdetector bytes", PUT, Overlap.PUTS, FragmentCommands::put),
          of(
              "EV.MPUT run event[:type] subdetector bytes [event[:type] subdetector bytes ...]",
              PUT,
              Overlap.PUTS,
              FragmentCommands::putMany),
          of(
              "EV.OFFER run given-up given-up-in-doubt [event[:type] subdetector bytes ...]",
              PUT,
              Overlap.PUTS,
              FragmentCommands::offer),
          of(
              "EV.WRITER run writer connection [AFTER event] [CLOSED]",
              PUT,
              Overlap.NONE,
              WriterWatch::introduce),
          of("EV.PREPARE run", PUT, Overlap.NONE, FragmentCommands::prepare),
          forAnyRole("EV.BUSY [RUN run] [RISES|FALLS wait-ms]", BusyCommands::busy),
          forAnyRole("EV.CLUSTER [name]", SessionCommands::cluster),
          forAnyRole("EV.FILL", BusyCommands::fill),
          of("EV.GET run event subdetector", READ, Overlap.READS, FragmentCommands::get),
          of(
              "EV.SCAN run first-event last-event [FROM subdetector] [WITH subdetectors]",
              READ,
              Overlap.READS,
              FragmentCommands::scan),
          of(
              "EV.CLAIM [COUNT events] [LEASE ms] [WAIT ms] [WITH subdetectors] [KEPT] [WORKER id]"
                  + " [STAGE stage] [TYPE types] [RUN run[-last-run] [EVENT event]]",
              ACT,
              Overlap.NONE,
              ClaimCommands::claim),
          of(
              "EV.READ run event token [WITH subdetectors]",
              READ,
              Overlap.READS,
              ClaimCommands::read),
          action("EV.RENEW run event token", Action.Kind.RENEW, Overlap.RENEWALS),
          action("EV.RELEASE run event token", Action.Kind.RELEASE, Overlap.ENDINGS),
          action("EV.GIVEBACK run event token", Action.Kind.GIVE_BACK, Overlap.ENDINGS),
          action("EV.DELETE run event token", Action.Kind.DELETE, Overlap.ENDINGS),
          action("EV.KEEP run event token [streams [result]]", Action.Kind.KEEP, Overlap.ENDINGS),
          action("EV.PASS run event token [stage [result]]", Action.Kind.PASS, Overlap.ENDINGS),
          of(
              "EV.GATHER command run event token [streams [result]]",
              ACT,
              Overlap.GATHERED,
              ClaimCommands::gather),
          of(
              "EV.WORK slots [AHEAD] [LEASE ms] [HOLD ms] [PATIENCE ms] [WITH subdetectors] [KEPT]"
                  + " [STAGE stage] [TYPE types] [WORKER id] [RUN run[-last-run]]",
              ACT,
              Overlap.NONE,
              LoopCommands::work),
          of(
              "EV.HOLDS run event token [HELD|DECIDED ms]",
              ACT,
              Overlap.RENEWALS,
              LoopCommands::holds),
          of("EV.NEXT", ACT, Overlap.NONE, LoopCommands::next),
          of(
              "EV.TELL loop ALIVE|STOP|PAUSE|RESUME|STALLED ms|DONE token|command run event token"
                  + " [streams [result]]",
              ACT,
              Overlap.GATHERED,
              LoopCommands::tell),
          order(
              "EV.OPEN run subdetectors [EVENT-SPACING numbers] [RANGE-WIDTH numbers]"
                  + " [INCOMPLETE-AFTER ms] [FULL-AFTER ms] [RETRY-WINDOW ms]"
                  + " [MAX-FILL percent] [HEAD-START ms] [BLOCK-SIZE numbers]"
                  + " [STREAM name=subdetectors]... [TYPE name=subdetectors]..."
                  + " [QUARANTINE-AFTER claims] [MAX-STOPPED percent]"
                  + " [STAGES names] [HELD stage|*] [CLAIM-AFTER ms]"
                  + " [NAME name]... [LABEL key=value]...",
              RunCommands::open),
          order("EV.HOLD run [stage]", (admin, words) -> RunCommands.hold(admin, words, true)),
          order("EV.RESUME run [stage]", (admin, words) -> RunCommands.hold(admin, words, false)),
          order("EV.KEEPSPAN run first-event last-event stream", RunCommands::keepSpan),
          order("EV.CLOSE run [LAST-EVENT event] [WAIT ms]", RunCommands::close),
          order("EV.CLOSEBLOCK run block [LAST-EVENT event] [WAIT ms]", BlockCommands::close),
          of(
              "EV.BLOCK run block",
              new Request.CountBlock(0, 0, 0),
              Overlap.NONE,
              BlockCommands::ledger),
          of(
              "EV.ENDED run [KEPT]",
              new Request.CountEvents(0, 0),
              Overlap.NONE,
              BlockCommands::ended),
          order(
              "EV.CHANGE run [INCOMPLETE-AFTER ms] [MAX-FILL percent] [QUARANTINE-AFTER claims] [MAX-STOPPED percent]",
              RunCommands::change),
          order("EV.DISCARD run CONFIRM", RunCommands::discard),
          forAnyRole("EV.SUMMARY run", BusyCommands::summary),
          forAnyRole("EV.RUNS [FROM run]", StatusCommands::runs),
          forAnyRole("EV.RUN run", StatusCommands::run),
          of("EV.STATUS", new Request.Status(), Overlap.NONE, StatusCommands::status),
          order("EV.INCOMPLETE run first-event last-event", RunCommands::markIncomplete),
          order(
              "EV.EXPECT run subdetector from-event YES|NO [THROUGH last-event]",
              RunCommands::expect),
          of(
              "EV.LEDGER run [first-event last-event]",
              new Request.CountEvents(0, 0),
              Overlap.NONE,
              RunCommands::ledger),
          of(
              "EV.GAPS run first-event last-event",
              new Request.FindGaps(0, 0, 0, 0),
              Overlap.NONE,
              BookkeepingCommands::gaps),
          of(
              "EV.OLDEST run FILLING|CLAIMED [count]",
              LIST,
              Overlap.NONE,
              BookkeepingCommands::oldest),
          of(
              "EV.SAMPLE run [COUNT events] [WITH subdetectors] [TYPE types]",
              LIST,
              Overlap.NONE,
              BookkeepingCommands::sample),
          order("EV.TAKEBACK run event", BookkeepingCommands::takeBack),
          of("EV.ORDER command [argument ...]", ORDER, Overlap.NONE, OrderDialogue::order),
          of("EV.PROCEED ms", ORDER, Overlap.NONE, OrderDialogue::proceed),
          new Verb("AUTH [role] password", null, Overlap.NONE, SessionCommands::auth),
          new Verb(
              "HELLO [2|3 [AUTH role password] [SETNAME name]]",
              null,
              Overlap.NONE,
              SessionCommands::hello),
          new Verb("QUIT", null, Overlap.NONE, SessionCommands::quit),
          forAnyRole("PING [message]", SessionCommands::ping),
          forAnyRole("ECHO message", SessionCommands::echo),
          forAnyRole("CLIENT SETNAME|GETNAME|SETINFO ...", SessionCommands::client),
          forAnyRole("INFO [section ...]", SessionCommands::info),
          forAnyRole("EV.HELP", SessionCommands::help));

  private static final Map<String, Verb> BY_NAME =
      ALL.stream().collect(Collectors.toUnmodifiableMap(Verb::name, verb -> verb));

  static @Nullable Verb named(byte[] name) {
    return name.length > Arguments.MAX_KEYWORD_BYTES
        ? null
        : BY_NAME.get(new String(name, StandardCharsets.ISO_8859_1).toUpperCase(Locale.ROOT));
  }

  /** PING and its like say nothing of which cluster the connection means. */
  boolean asksCluster() {
    return name().startsWith("EV.") && !name().equals("EV.WRITER");
  }

  boolean actsOnClaim() {
    return overlap == Overlap.RENEWALS || overlap == Overlap.ENDINGS || overlap == Overlap.GATHERED;
  }

  String name() {
    return usage.split(" ", 2)[0];
  }

  private static Verb of(String usage, Request request, Overlap overlap, Handler handler) {
    return new Verb(usage, request::allows, overlap, handler);
  }

  private static Verb order(String usage, Order order) {
    return of(usage, ORDER, Overlap.NONE, order);
  }

  private static Verb action(String usage, Action.Kind kind, Overlap overlap) {
    return of(usage, ACT, overlap, (session, words) -> ClaimCommands.act(kind, session, words));
  }

  private static Verb forAnyRole(String usage, Handler handler) {
    return new Verb(usage, role -> true, Overlap.NONE, handler);
  }
}
