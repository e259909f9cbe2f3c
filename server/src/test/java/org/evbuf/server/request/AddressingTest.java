package org.evbuf.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.support.Refusals;
import org.junit.jupiter.api.Test;

/** The node has two groups, to which events 0 and 1 of run 1 are dealt one each. */
class AddressingTest {
  private final LoneNode node =
      LoneNode.formed((1 << 20) + (64 << 10), RunSettings.of(1).withRangeWidth(1));

  private int groupOf(long event) {
    RunRecord run = node.map().run(1).orElseThrow();
    return node.map().groupListOf(run)[node.map().placementOf(run).slotOf(event)];
  }

  private static Request read(int group, long firstEvent, long lastEvent) {
    return new Request.Read(group, 1, firstEvent, 0, lastEvent, 0, Selection.ALL, 0, 1 << 20);
  }

  @Test
  void anOwnerRefusesTheKeysOfAnotherGroup() {
    int other = groupOf(1);
    Action delete = new Action(Action.Kind.DELETE, 1, 0, 1, "");
    for (Request stray :
        List.of(
            read(other, 0, 0),
            new Request.Act(other, List.of(delete)),
            new Request.MarkIncomplete(other, 1, 0, 0, 1, false),
            new Request.TakeBack(other, 1, 0, 1, 2))) {
      assertThat(node.call(stray))
          .isEqualTo(Refusals.invalid("the event belongs to another group"));
    }
  }

  @Test
  void anOwnerServesItsShareOfASpan() {
    assertThat(node.call(read(groupOf(0), 0, 0))).isInstanceOf(Reply.Page.class);
    assertThat(node.call(read(groupOf(1), 0, -1))).isInstanceOf(Reply.Page.class);
    assertThat(node.call(read(groupOf(-1), -1, -1))).isInstanceOf(Reply.Page.class);
  }
}
