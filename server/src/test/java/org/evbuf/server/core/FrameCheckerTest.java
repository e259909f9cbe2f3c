package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.store.CheckedBytes;
import org.evbuf.server.store.Frame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCheckerTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedValueIsInvalidAndCostsItsNeighboursNothing(boolean damaged) {
    LoneNode node = LoneNode.formed(256 << 10, RunSettings.of(1));
    Request.Put put = node.put(0, 3, 1000);
    put.fragments().values().setBoolean(2999, damaged);

    FrameChecker checker = new FrameChecker();
    ByteBuf frame = Unpooled.wrappedBuffer(Call.CODEC.encode(new Call(1, 0, put)));
    Request.Put checked =
        (Request.Put) checker.callIn(checker.check(Role.READOUT, frame)).request();
    assertThat(checked.fragments().values() instanceof CheckedBytes.Values).isEqualTo(!damaged);

    byte saved = Answer.SAVED.code();
    assertThat(((Reply.Answers) node.call(put)).codes())
        .containsExactly(saved, saved, damaged ? Answer.INVALID.code() : saved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedEntryDoesNotPassForChecked(boolean damaged) {
    ByteBuf span = Unpooled.buffer(4096);
    for (int i = 0; i < 2; i++) {
      Frame.write(span, Codec.of(String.class), "head", Unpooled.wrappedBuffer(new byte[1000]));
    }
    span.setBoolean(span.writerIndex() - 1, damaged);

    PeerMessage checked = FrameChecker.checked(new PeerMessage.Entries(1, null, 0, List.of(span)));
    assertThat(Frame.allIn(((PeerMessage.Entries) checked).spans()))
        .extracting(Frame::valuesIntact)
        .containsExactly(true, !damaged);
  }
}
