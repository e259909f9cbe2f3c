package org.evbuf.cli;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Start or stop a cluster on this machine; form, upgrade or salvage any cluster.",
    subcommands = {
      StartCommand.class,
      StopCommand.class,
      InitCommand.class,
      WaitCommand.class,
      UpgradeCommand.class,
      FinalizeCommand.class,
      SalvageCommand.class
    })
final class ClusterCommand {
  private ClusterCommand() {}
}
