package org.evbuf.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.store.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An append of group 1, whose sender means entry 6 of term 2, and entry 7 of term 3. */
class EntryReceiverTest {
  @Test
  void theEntriesThatWereMeantAreTaken() {
    assertThat(receiveWithSecond(1, 7, 3)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"2, 7, 3", "1, 6, 3", "1, 8, 3", "1, 7, 2"})
  void anotherIntactEntryIsRefused(int group, long index, long term) {
    assertThatThrownBy(() -> receiveWithSecond(group, index, term))
        .isInstanceOf(MalformedException.class);
  }

  private static List<LogRecord.AnyEntry> receiveWithSecond(int group, long index, long term) {
    ByteBuf span = Unpooled.buffer();
    for (LogRecord head :
        List.of(
            new LogRecord.BareEntry(1, 6, 2, new byte[0]),
            new LogRecord.BareEntry(group, index, term, new byte[0]))) {
      Frame.write(span, LogRecord.CODEC, head, Unpooled.EMPTY_BUFFER);
    }
    RaftMessage.Append header = new RaftMessage.Append(3, 5, 2, 7, 0, true);
    PeerMessage.Entries message =
        new PeerMessage.Entries(1, header, Arrays.hashCode(new long[] {2, 3}), List.of(span));
    return EntryReceiver.headsOf(message, Frame.allIn(message.spans()));
  }
}
