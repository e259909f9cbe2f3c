package org.evbuf.server.session;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.LevelException;
import org.evbuf.protocol.wire.Release;

/**
 * Sends replies at a link's level, which is below the cluster's for a client of an older release.
 */
public final class OlderClients {
  private static final Codec<RunRecord> RUN = Codec.of(RunRecord.class);

  private OlderClients() {}

  /** If that level has no form for the reply, the client is told to try again once upgraded. */
  public static void send(Link link, long callId, Reply reply) {
    try {
      link.send(Response.CODEC, new Response(callId, lowered(reply, link.level())));
    } catch (LevelException e) {
      String why = "%s: upgrade this client to %s".formatted(e.getMessage(), Release.OWN.name());
      link.send(Response.CODEC, new Response(callId, new Reply.Busy(Answer.NO_MAJORITY, why)));
    }
  }

  /** A map and its edits are encoded already. */
  static Reply lowered(Reply reply, int level) {
    if (reply instanceof Reply.Map map && Codec.levelOf(map.encoded()[0]) > level) {
      ClusterMap whole = ClusterMap.CODEC.decode(map.encoded());
      return new Reply.Map(
          ClusterMap.CODEC.at(level).encode(whole.withRuns(runsOf(level, whole.runs()))));
    } else if (reply instanceof Reply.MapEdits news) {
      return new Reply.MapEdits(news.edits().stream().map(edit -> lowered(edit, level)).toList());
    } else if (reply instanceof Reply.Run run) {
      return new Reply.Run(lowered(run.run(), level));
    }
    return reply;
  }

  private static byte[] lowered(byte[] encoded, int level) {
    if (Codec.levelOf(encoded[0]) <= level) {
      return encoded;
    }
    MapEdit edit = MapEdit.CODEC.decode(encoded);
    return MapEdit.CODEC.at(level).encode(edit.withRuns(runsOf(level, edit.runs())));
  }

  /** A run that needs a higher level costs the client only that run. */
  private static List<RunRecord> runsOf(int level, List<RunRecord> runs) {
    return runs.stream().filter(RUN.at(level)::canWrite).map(run -> lowered(run, level)).toList();
  }

  private static RunRecord lowered(RunRecord run, int level) {
    return level < Ending.KEPT_FROM_LEVEL ? run.withoutClosedEndings() : run;
  }
}
