package org.evbuf.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that keep the core deterministic, and dependencies running one way. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.evbuf");

  private static final String SERVER = "org.evbuf.server.";

  /** Each package of the server, with those that it may use. */
  private static final Map<String, List<String>> SERVER_PACKAGES =
      Map.ofEntries(
          uses("support", ""),
          uses("scheduler", "support"),
          uses("fitness", ""),
          uses("raft", "support"),
          uses("store", "support"),
          uses("rulings", "support store"),
          uses("events", "support store rulings"),
          uses("controller", "support raft store"),
          uses("config", "support fitness store"),
          uses("metrics", "support store"),
          uses("peer", "support fitness scheduler raft store rulings events controller metrics"),
          uses(
              "replica",
              "support fitness scheduler raft store rulings events controller config metrics peer"),
          uses("inspect", "raft store events controller config replica"),
          uses("capacity", "support scheduler store events controller config metrics peer replica"),
          uses(
              "maintenance",
              "support scheduler raft store events controller config metrics peer replica capacity"),
          uses(
              "cluster",
              "support fitness scheduler raft store events controller config metrics peer replica capacity maintenance"),
          uses("session", "support scheduler"),
          uses(
              "admission",
              "support scheduler raft store rulings events metrics peer replica session"),
          uses(
              "request",
              "support scheduler raft store rulings events controller metrics peer replica capacity cluster session admission"),
          uses(
              "core",
              "support scheduler raft store controller config metrics peer replica inspect capacity maintenance cluster admission request"),
          uses("node", "support fitness store config peer core"));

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
          "org\\.evbuf\\.protocol\\.net\\.(Transport|SocketLink)");

  private static final Pattern CLOCKS_AND_CHANCE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv).*",
              "java\\.lang\\.Object\\.wait\\(.*",
              "java\\.time\\.\\w+\\.now\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.Date\\.<init>\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout)\\(.*",
              ".*\\.parallel(Stream)?\\(\\)"));

  @Test
  void modulesDependOneWay() {
    layers(
            "org.evbuf.",
            Map.of(
                "protocol",
                List.of(),
                "client",
                List.of("protocol"),
                "server",
                List.of("protocol"),
                "gateway",
                List.of("protocol", "client", "monitor"),
                "archive",
                List.of("protocol", "client"),
                "monitor",
                List.of("protocol", "client"),
                "checker",
                List.of("protocol"),
                "warmup",
                List.of("protocol", "client", "server", "gateway"),
                "bench",
                List.of("protocol", "client", "server", "checker", "archive", "monitor", "warmup"),
                "cli",
                List.of("protocol", "client", "server", "gateway", "archive", "monitor", "warmup")))
        .check(CLASSES);
  }

  @Test
  void theServersPackagesDependOneWay() {
    layers(SERVER, SERVER_PACKAGES).check(CLASSES);
    slices().matching(SERVER + "(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void everyPackageOfTheServerHasARuleAndADescription() {
    Set<JavaPackage> packages = CLASSES.getPackage("org.evbuf.server").getSubpackages();

    assertThat(packages)
        .extracting(JavaPackage::getRelativeName)
        .containsExactlyInAnyOrderElementsOf(SERVER_PACKAGES.keySet());
    assertThat(packages).allMatch(each -> each.tryGetPackageInfo().isPresent());
  }

  @Test
  void theClientsPackagesDependOneWay() {
    layers(
            "org.evbuf.client.core.",
            Map.of(
                "rpc",
                List.of(),
                "routing",
                List.of("rpc"),
                "read",
                List.of("rpc", "routing"),
                "put",
                List.of("rpc", "routing"),
                "claim",
                List.of("rpc", "routing", "read")))
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAPackage("org.evbuf.client.core.*")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.evbuf.client.core")
        .check(CLASSES);
    assertThat(CLASSES.getPackage("org.evbuf.client.core").getSubpackages())
        .extracting(JavaPackage::getRelativeName)
        .containsExactlyInAnyOrder("rpc", "routing", "read", "put", "claim");
  }

  @Test
  void onlyTheClientsFactoryReachesItsCore() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.evbuf.client.core..")
        .and()
        .haveNameNotMatching("org\\.evbuf\\.client\\.ClientThreads.*")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.evbuf.client.core..")
        .check(CLASSES);
  }

  @Test
  void everyPackageHasADescription() {
    assertThat(CLASSES.getPackage("org.evbuf").getSubpackagesInTree())
        .filteredOn(each -> !each.getClasses().isEmpty() && each.tryGetPackageInfo().isEmpty())
        .extracting(JavaPackage::getName)
        .isEmpty();
  }

  @Test
  void aDependencyTheWrongWayIsCaught() {
    LayeredArchitecture upsideDown =
        layers("org.evbuf.server.", Map.of("raft", List.of("replica"), "replica", List.of()));

    assertThatThrownBy(() -> upsideDown.check(CLASSES)).hasMessageContaining("RaftGroup");
  }

  @ParameterizedTest
  @CsvSource({
    "org.evbuf.server.., org.evbuf.server.node..",
    "org.evbuf.protocol.., org.evbuf.protocol.net..",
    "org.evbuf.client.core.., none"
  })
  void theCoreDoesNotTouchTheWorld(String core, String shell) {
    checkDeterministic(CLASSES.that(resideInAPackage(core).and(resideOutsideOfPackage(shell))));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {ReadsAClock.class, OpensAFile.class, StartsAThread.class, RollsDice.class})
  void aClassThatTouchesTheWorldIsCaught(Class<?> planted) {
    JavaClasses classes = new ClassFileImporter().importClasses(planted);

    assertThatThrownBy(() -> checkDeterministic(classes)).hasMessageContaining(planted.getName());
  }

  static final class ReadsAClock {
    final LongSupplier clockMs = System::currentTimeMillis;
  }

  static final class OpensAFile {
    final boolean found = Files.exists(Path.of("data"));
  }

  static final class StartsAThread {
    final CompletableFuture<Void> done = CompletableFuture.runAsync(() -> {});
  }

  static final class RollsDice {
    final int roll = new Random().nextInt();
  }

  private static void checkDeterministic(JavaClasses classes) {
    noClasses().should().dependOnClassesThat().haveNameMatching(IO_AND_THREADS).check(classes);
    noClasses()
        .should()
        .accessTargetWhere(
            describe(
                "reads a clock, takes an unseeded number or starts a thread",
                (JavaAccess<?> access) ->
                    CLOCKS_AND_CHANCE.matcher(access.getTarget().getFullName()).matches()))
        .check(classes);
  }

  private static Map.Entry<String, List<String>> uses(String name, String others) {
    return Map.entry(name, others.isEmpty() ? List.of() : List.of(others.split(" ")));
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
