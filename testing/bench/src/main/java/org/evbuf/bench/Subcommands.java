package org.evbuf.bench;

import picocli.CommandLine;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Adds {@code demo} and {@code bench} to the command line. The command line finds this class as a
 * service, so that a node runs without the benchmark on its class path.
 */
public final class Subcommands implements IModelTransformer {
  @Override
  public CommandSpec transform(CommandSpec evbuf) {
    return evbuf
        .addSubcommand(null, new CommandLine(new DemoCommand()))
        .addSubcommand(null, new CommandLine(new BenchCommand()));
  }
}
