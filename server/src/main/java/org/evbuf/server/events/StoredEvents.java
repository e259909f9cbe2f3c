package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.server.store.Recovery;

/** The events of a stopped node's replica, for a dump. */
public final class StoredEvents {
  private final EventIndex index;
  private final Recovery disk;
  private final Map<Command.Key, Held> held = new LinkedHashMap<>();

  /** The machine must have taken in its unapplied entries, as {@link Remains} does. */
  public StoredEvents(EventMachine machine, Recovery disk) {
    this.disk = disk;
    index = machine.index;
    index.payloads.damagedCopies().trustAll();
    for (Run run : index.runs.from(0)) {
      run.events.held().forEach(event -> held.put(event.key(), new Held(event)));
    }
  }

  /** The events that a mark or a verdict could move on. */
  public static Set<Command.Key> undecidedIn(EventMachine machine) {
    return machine.index.active.inUse().stream()
        .flatMap(run -> run.events.held().stream())
        .filter(StoredEvents::isUndecided)
        .map(Event::key)
        .collect(Collectors.toSet());
  }

  private static boolean isUndecided(Event event) {
    return event.state == EventState.FILLING || event.state == EventState.CLAIMED;
  }

  /** Takes what {@link #undecidedIn} gave before the unapplied entries were taken in. */
  public void noteUndecided(Set<Command.Key> undecided) {
    held.forEach(
        (key, each) -> each.unconfirmed |= undecided.contains(key) && !isUndecided(each.event));
  }

  /** In key order. */
  public Collection<Held> held() {
    return held.values();
  }

  /** Reads the fragment, if the replica has it. */
  public boolean hasIntact(long run, long event, int subdetector) {
    Held found = held.get(new Command.Key(run, event));
    return found != null
        && found.event.stores(subdetector)
        && found.read(subdetector).condition() == StoredEvent.Condition.INTACT;
  }

  /** Takes note of the next unapplied entry. A verdict in it may have been acknowledged. */
  public void noteUnapplied(byte[] entry) {
    for (PayloadKey key : PayloadKey.ofEntry(entry)) {
      Held event = held.get(new Command.Key(key.run(), key.event()));
      if (event != null) {
        event.unconfirmed = true;
      }
    }
    Command command = entry.length == 0 ? null : Stamped.commandOf(entry);
    if (command instanceof Command.Act act) {
      act.actions().forEach(this::noteIfDelete);
    } else if (command instanceof Command.ActWithResults act) {
      act.actions().forEach(this::noteIfDelete);
    } else if (command instanceof Command.Configure terms && terms.config().closed()) {
      for (Held each : held.values()) {
        each.unconfirmed |=
            each.event.run.number == terms.config().run() && each.event.state == EventState.FILLING;
      }
    }
  }

  /** A verdict's own entry shows that its claim was committed, so the token is in the index. */
  private void noteIfDelete(Action action) {
    Held found = held.get(new Command.Key(action.run(), action.event()));
    if (found != null
        && action.kind() == Action.Kind.DELETE
        && Claims.reaches(action, found.event)
        && !found.event.isSpared()) {
      found.unappliedDelete = true;
    }
  }

  /** Of the runs that are not yet retired. */
  public void listFinished(FinishedEvents.Sink sink) {
    index
        .runs
        .from(0)
        .forEach(run -> run.shares().forEach(share -> FinishedEvents.list(share, sink)));
    held.forEach(
        (key, event) -> {
          if (event.unappliedDelete) {
            sink.accept(key.run(), key.event(), key.event(), false);
          }
        });
  }

  /** An event that has not been deleted, as far as the replica knows. */
  public final class Held implements StoredEvent {
    private final Event event;
    private final BitSet damaged = new BitSet(0);
    private final Optional<Decision> decision;
    private boolean unconfirmed;
    private boolean unappliedDelete;

    private Held(Event event) {
      this.event = event;
      decision =
          Decision.of(
              event.isSpared() && event.state != EventState.FILLING
                  ? event.run.keptSpans.streamsOf(event, false, "")
                  : event.streams(),
              event.result);
    }

    @Override
    public Grant grant() {
      return new Grant(
          event.run.number,
          event.number,
          /* token= */ 0,
          event.isKept() ? event.laterAttempts : 0,
          event.filterAttempts,
          event.subdetectors,
          event.incomplete,
          event.absent(false),
          event.absent(true),
          event.quarantined,
          decision,
          event.failures.workers(),
          /* suspect= */ false,
          /* ageMs= */ 0,
          /* inline= */ false,
          /* rows= */ 0,
          PartialKeeps.forDump(event),
          event.run.config().provenance().identity(),
          event.run.types.declared.numbered(event.type));
    }

    @Override
    public Progress progress() {
      if (event.state == EventState.FILLING) {
        return Progress.FILLING;
      }
      return event.isKept() || event.isSpared() ? Progress.KEPT : Progress.UNFILTERED;
    }

    @Override
    public boolean unconfirmed() {
      return unconfirmed || unappliedDelete;
    }

    @Override
    public int[] saved() {
      return IntStream.range(0, event.subdetectors).filter(event::has).toArray();
    }

    @Override
    public long payloadBytes() {
      return event.payloadBytes() - IntStream.of(lacking()).mapToLong(event::length).sum();
    }

    @Override
    public Copy read(int subdetector) {
      if (!event.stores(subdetector)) {
        return new Copy(
            event.lacks(subdetector) ? Condition.LACKING : Condition.INTACT, new byte[0]);
      }
      ByteBuf value = disk.read(event.position(subdetector), event.length(subdetector));
      boolean intact = index.payloads.matches(event, subdetector, value, 0);
      if (!intact) {
        damaged.set(subdetector);
      }
      return new Copy(intact ? Condition.INTACT : Condition.DAMAGED, ByteBufUtil.getBytes(value));
    }

    /** The subdetectors whose payloads the replica had yet to fetch. */
    public int[] lacking() {
      return IntStream.range(0, event.subdetectors).filter(event::lacks).toArray();
    }

    /** The subdetectors whose payloads a {@link #read} has found damaged. */
    public int[] damaged() {
      return damaged.stream().toArray();
    }
  }
}
