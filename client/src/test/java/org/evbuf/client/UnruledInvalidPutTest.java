package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.Caller;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A put that the client library would have refused itself, at an owner that knows no ruling. */
@Timeout(120)
@Tag("slow")
class UnruledInvalidPutTest {
  @Test
  void aSubdetectorThatTheRunLacksIsInvalid(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(cluster.address(0));
        Caller readout = new Caller(cluster.credentials(Role.READOUT))) {
      RunSettings settings = RunSettings.of(1).withStandIns(RunSettings.StandIns.ALWAYS);
      RunRecord run = client.admin().openRun(1, settings).join();
      assertThat(run.judges().exist()).isTrue();
      assertThat(client.put(1, 0, 0, new byte[1]).join().answer()).isEqualTo(Answer.SAVED);
      client.admin().closeRun(1).join();
      ClusterMap map = client.admin().map().join();
      int home = map.groupListOf(run)[map.placementOf(run).slotOf(0)];
      byte[] table = new byte[FragmentTable.ROW_BYTES];
      FragmentTable.setRow(table, 0, 0, 100, 0, FragmentHasher.hash(new byte[0], 0, 0));
      Request put = new Request.Put(home, 1, new Fragments(table, Unpooled.EMPTY_BUFFER));

      Reply reply = readout.call(cluster.address(0), put);
      for (int tries = 1; !(reply instanceof Reply.Answers); tries++) {
        reply = readout.call(cluster.address(tries % 3), put);
      }

      assertThat(((Reply.Answers) reply).codes()).containsExactly(Answer.INVALID.code());
    }
  }
}
