package org.evbuf.server.rulings;

import java.util.ArrayList;
import java.util.List;

/** An owner's work in one {@link Part}, for one slot of one run. */
abstract class Party {
  /** An answer has no more spans than this. Its receiver asks again for the rest. */
  static final int MAX_TOLD_SPANS = 256;

  private static final int MAX_WANTS = 256;

  final RulingHost host;
  final Contacts contacts;
  final Rulings.Slot slot;
  final List<Want> wants = new ArrayList<>();
  private final Part part;

  Party(RulingHost host, Contacts contacts, Rulings.Slot slot, Part part) {
    this.host = host;
    this.contacts = contacts;
    this.slot = slot;
    this.part = part;
  }

  /** Takes the next step toward the ruling, and says whether nothing is left to do. */
  abstract boolean pursue(Want want);

  abstract void onAsk(RulingMessage.Sender from, RulingMessage.Ask ask);

  abstract void onTold(RulingMessage.Sender from, List<RuledSpan> spans);

  final void onMessage(RulingMessage.Sender from, RulingMessage.Body body) {
    if (body instanceof RulingMessage.Ask ask) {
      onAsk(from, ask);
    } else if (body instanceof RulingMessage.Tell tell) {
      onTold(from, tell.spans());
    } else {
      send(from.part(), from.group(), new RulingMessage.Tell(List.of()));
    }
  }

  void onRuled(Want want) {}

  /** What it seeks a ruling on when these rounds are wanted. */
  Rounds spanFor(Rounds wanted) {
    return wanted;
  }

  final void step() {
    wants.removeIf(want -> advance(want) || want.lapsed(host.nowMs()));
  }

  private boolean advance(Want want) {
    boolean ruled = pursue(want);
    if (ruled) {
      onRuled(want);
    }
    return ruled;
  }

  final void want(Rounds wanted, boolean urgent) {
    Rounds rounds = spanFor(wanted);
    Want want = wants.stream().filter(each -> each.rounds.equals(rounds)).findAny().orElse(null);
    if (want == null && wants.size() < MAX_WANTS) {
      want = new Want(rounds, host.nowMs());
      wants.add(want);
    }
    if (want != null && urgent) {
      want.hurry();
    }
  }

  final void tell(Part to, int group, RuledSpans stored, Rounds rounds) {
    List<RuledSpan> spans = stored.overlapping(rounds).stream().limit(MAX_TOLD_SPANS).toList();
    send(to, group, new RulingMessage.Tell(spans));
  }

  final void send(Part to, int group, RulingMessage.Body body) {
    contacts.send(group, new RulingMessage(slot, contacts.self(part), to, body));
  }
}
