package org.evbuf.cli;

import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.ClusterDelays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "slow",
    description = "Show where the time of the slowest puts and the latest elections went.")
final class SlowCommand extends ClientCommand {
  @Option(
      names = "--max",
      paramLabel = "N",
      description = "How many of each to show. Default: ${DEFAULT-VALUE}.")
  int max = 10;

  @Override
  int run(EvbufClient client) {
    ClusterDelays delays = ClusterDelays.ask(client.admin(), max);
    output.print(delays.text(), delays);
    return Exit.OK;
  }
}
