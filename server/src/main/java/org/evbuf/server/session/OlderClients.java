package org.evbuf.server.session;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.LevelException;
import org.evbuf.protocol.wire.Release;

/**
 * Sends replies at a link's level, which is below the cluster's for a client of an older release.
 */
public final class OlderClients {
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

  /** These replies hold units that are encoded already. */
  private static Reply lowered(Reply reply, int level) {
    if (reply instanceof Reply.Map map) {
      return new Reply.Map(lowered(ClusterMap.CODEC, map.encoded(), level));
    } else if (reply instanceof Reply.MapEdits news) {
      List<byte[]> edits = news.edits();
      return new Reply.MapEdits(
          edits.stream().map(edit -> lowered(MapEdit.CODEC, edit, level)).toList());
    }
    return reply;
  }

  private static <T> byte[] lowered(Codec<T> codec, byte[] unit, int level) {
    return Codec.levelOf(unit[0]) <= level ? unit : codec.at(level).encode(codec.decode(unit));
  }
}
