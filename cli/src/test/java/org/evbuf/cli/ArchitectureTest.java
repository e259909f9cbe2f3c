package org.evbuf.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The rules that keep the core deterministic, and dependencies running one way. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.evbuf");

  private static final String IO_AND_THREADS =
      String.join(
          "|",
          "java\\.net\\..*",
          "java\\.nio\\.(channels|file)\\..*",
          "java\\.io\\.(File|RandomAccessFile).*",
          "io\\.netty\\.(channel|bootstrap|handler|util\\.concurrent)\\..*",
          "java\\.lang\\.(Thread|Process|Runtime$).*",
          "java\\.util\\.Timer",
          "java\\.util\\.concurrent\\.(locks\\.|.*Executor|ForkJoin|ThreadLocalRandom).*",
          "java\\.time\\.Clock",
          "java\\.security\\.SecureRandom",
          "org\\.evbuf\\.protocol\\.net\\.Transport");

  private static final Pattern CLOCKS_AND_CHANCE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv).*",
              "java\\.time\\.\\w+\\.now\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout)\\(.*",
              ".*\\.parallel(Stream)?\\(\\)"));

  @Test
  void modulesDependOneWay() {
    layers(
            "org.evbuf.",
            Map.of(
                "protocol", List.of(),
                "client", List.of("protocol"),
                "server", List.of("protocol"),
                "gateway", List.of("protocol", "client"),
                "archive", List.of("protocol", "client"),
                "monitor", List.of("protocol", "client"),
                "bench", List.of("protocol", "client", "server"),
                "cli",
                    List.of(
                        "protocol", "client", "server", "gateway", "archive", "monitor", "bench")))
        .check(CLASSES);
  }

  @Test
  void theServersPackagesDependOneWay() {
    layers(
            "org.evbuf.server.",
            Map.of(
                "raft", List.of(),
                "store", List.of(),
                "events", List.of("raft", "store"),
                "controller", List.of("raft", "store"),
                "core", List.of("raft", "store", "events", "controller"),
                "node", List.of("store", "core")))
        .check(CLASSES);
  }

  @Test
  void onlyTheNodePackageOfTheServerTouchesTheWorld() {
    checkDeterministic(
        noClasses()
            .that()
            .resideInAPackage("org.evbuf.server..")
            .and()
            .resideOutsideOfPackage("org.evbuf.server.node.."));
  }

  @Test
  void theClientsCoreDoesNotTouchTheWorld() {
    checkDeterministic(noClasses().that().resideInAPackage("org.evbuf.client.core.."));
  }

  private static void checkDeterministic(GivenClassesConjunction none) {
    none.should().dependOnClassesThat().haveNameMatching(IO_AND_THREADS).check(CLASSES);
    none.should()
        .accessTargetWhere(
            describe(
                "reads a clock, takes an unseeded number or starts a thread",
                (JavaAccess<?> access) ->
                    CLOCKS_AND_CHANCE.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  private static LayeredArchitecture layers(String prefix, Map<String, List<String>> mayUse) {
    LayeredArchitecture layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String layer : mayUse.keySet()) {
      layers = layers.layer(layer).definedBy(prefix + layer + "..");
    }
    for (Map.Entry<String, List<String>> rule : mayUse.entrySet()) {
      var where = layers.whereLayer(rule.getKey());
      layers =
          rule.getValue().isEmpty()
              ? where.mayNotAccessAnyLayer()
              : where.mayOnlyAccessLayers(rule.getValue().toArray(String[]::new));
    }
    return layers;
  }
}
