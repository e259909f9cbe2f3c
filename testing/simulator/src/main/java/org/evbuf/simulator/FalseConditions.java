package org.evbuf.simulator;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.rulings.Condition;
import org.evbuf.server.rulings.Prospect;
import org.evbuf.server.rulings.RulingMessage;
import org.evbuf.simulator.world.SeededRandom;

/**
 * Has groups hear each other's conditions at random, so that ranges go to stand-ins and back far
 * more often than faults would send them. No promise may rest on a condition.
 */
record FalseConditions(Function<RulingMessage.Sender, Condition> lie)
    implements UnaryOperator<Packet> {
  FalseConditions(SeededRandom random) {
    this(any -> random.pick(List.of(Condition.FIT, Condition.STOPPED)));
  }

  @Override
  public Packet apply(Packet packet) {
    return packet.messages().stream().anyMatch(PeerMessage.OfRulings.class::isInstance)
        ? packet.with(packet.messages().stream().map(this::falsify).toList())
        : packet;
  }

  private PeerMessage falsify(PeerMessage message) {
    if (!(message instanceof PeerMessage.OfRulings sent)) {
      return message;
    }
    RulingMessage truth = sent.message();
    RulingMessage.Sender from = truth.from();
    Condition condition = lie.apply(from);
    RulingMessage.Sender liar =
        new RulingMessage.Sender(
            from.part(),
            from.group(),
            from.node(),
            new Prospect(condition, from.prospect().rangeMs()));
    return new PeerMessage.OfRulings(
        sent.group(), new RulingMessage(truth.slot(), liar, truth.to(), truth.body()));
  }
}
