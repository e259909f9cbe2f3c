package org.evbuf.cli;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Spelling;
import org.evbuf.protocol.TriggerType;
import picocli.CommandLine.Option;

/** The trigger types that a command takes events of. */
final class TypeChoice {
  @Option(
      names = "--type",
      paramLabel = "NAMES",
      description = "Only events of these trigger types, such as calib,cosmic. May be repeated.")
  List<String> lists = new ArrayList<>();

  List<String> names() {
    return TriggerType.choice(
        lists.stream().flatMap(list -> Spelling.items(list).stream()).toList());
  }

  /** A misspelt name would only seem to have no events. A run that isn't open yet may get any. */
  void checkAgainst(EvbufClient client, long run) {
    if (lists.isEmpty()) {
      return;
    }
    client
        .admin()
        .map()
        .join()
        .run(run)
        .map(record -> record.settings().types())
        .ifPresent(declared -> declared.requireAll(run, names()));
  }
}
