package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Release;
import org.evbuf.protocol.wire.Since;
import org.evbuf.protocol.wire.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A level is frozen once {@code src/test/resources/levels} has its lock file, and its layouts may
 * not change from then on. {@code tools/freeze} writes it.
 */
// The samples are versions of the same types, which only reflection uses.
@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass"})
class LayoutLockTest {
  static final Path LOCKS = Path.of("src/test/resources/levels");

  private static final Release FIRST = new Release("1.0", 14, 14);
  private static final Release SECOND = new Release("2.0", 14, 15);

  @TempDir Path locks;

  @Test
  void frozenLevelsKeepTheirLayouts() throws IOException, IllegalAccessException {
    List<Codec<?>> codecs = codecsOfTheProduct();
    int level = Release.OWN.highestLevel();
    List<String> present = LayoutListing.of(codecs, level);
    if (Boolean.getBoolean("freeze") && !Files.exists(lockOf(LOCKS, level))) {
      Files.write(lockOf(Files.createDirectories(LOCKS), level), present);
    }

    assertThat(present)
        .contains("unit protocol.Call", "unit server.events.Stamped", "protocol.Answer 001 SAVED");
    check(LOCKS, Release.OWN, at -> LayoutListing.of(codecs, at));
  }

  private static List<Codec<?>> codecsOfTheProduct() throws IllegalAccessException {
    List<JavaField> fields =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .withImportOption(place -> !place.contains("-tests.jar"))
                .importPackages("org.evbuf.protocol", "org.evbuf.server")
                .stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
                .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
                .toList();
    List<Codec<?>> codecs = new ArrayList<>();
    for (JavaField each : fields) {
      Field field = each.reflect();
      field.setAccessible(true);
      codecs.add((Codec<?>) field.get(null));
    }
    return codecs;
  }

  private static Path lockOf(Path folder, int level) {
    return folder.resolve(level + ".lock");
  }

  /** Only a release's highest level may lack its lock. */
  private static void check(Path folder, Release release, IntFunction<List<String>> listing)
      throws IOException {
    for (int level = Release.FIRST_LEVEL; level <= release.highestLevel(); level++) {
      Path lock = lockOf(folder, level);
      if (level < release.highestLevel() || Files.exists(lock)) {
        assertThat(lock).as("the lock of level %d", level).exists();
        assertThat(listing.apply(level))
            .as("level %d is frozen: mark what is new with @Since a later one", level)
            .containsExactlyInAnyOrderElementsOf(Files.readAllLines(lock));
      }
    }
  }

  private interface Released {
    enum Mode {
      SLOW,
      FAST
    }

    sealed interface Order {}

    @Tag(1)
    record Start(long run, int rate, List<Mode> modes) implements Order {}
  }

  private interface Gated {
    enum Mode {
      SLOW,
      FAST,
      @Since(15)
      IDLE
    }

    sealed interface Order {}

    @Tag(1)
    record Start(long run, @Since(15) Reason why, int rate, List<Mode> modes) implements Order {}

    record Reason(String text) {}

    @Tag(2)
    @Since(15)
    record Stop(long run) implements Order {}
  }

  private interface NewConstant {
    enum Mode {
      SLOW,
      FAST,
      IDLE
    }

    sealed interface Order {}

    @Tag(1)
    record Start(long run, int rate, List<Mode> modes) implements Order {}
  }

  private interface NewTag {
    sealed interface Order {}

    @Tag(1)
    record Start(long run, int rate, List<Released.Mode> modes) implements Order {}

    @Tag(2)
    record Stop(long run) implements Order {}
  }

  private interface WiderComponent {
    sealed interface Order {}

    @Tag(1)
    record Start(long run, long rate, List<Released.Mode> modes) implements Order {}
  }

  private interface SwappedComponents {
    sealed interface Order {}

    @Tag(1)
    record Start(int rate, long run, List<Released.Mode> modes) implements Order {}
  }

  /** As if each of the interfaces above were the same source file, at another time. */
  private static IntFunction<List<String>> listingOf(Class<?> order) {
    return level ->
        LayoutListing.of(List.of(Codec.ofUnit(order, SECOND)), level).stream()
            .map(line -> line.replaceAll("cli\\.LayoutLockTest\\.\\w+\\.", ""))
            .toList();
  }

  private void freeze() throws IOException {
    Files.write(lockOf(locks, 14), listingOf(Released.Order.class).apply(14));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        NewConstant.Order.class,
        NewTag.Order.class,
        WiderComponent.Order.class,
        SwappedComponents.Order.class
      })
  void aChangeWithoutAGateFailsOnceItsLevelIsFrozen(Class<?> changed) throws IOException {
    check(locks, FIRST, listingOf(changed));
    freeze();
    assertThatThrownBy(() -> check(locks, FIRST, listingOf(changed)))
        .hasMessageContaining("level 14 is frozen");
  }

  @Test
  void gatedChangesPassOnceTheLevelBeforeIsFrozen() throws IOException {
    IntFunction<List<String>> gated = listingOf(Gated.Order.class);
    assertThatThrownBy(() -> check(locks, SECOND, gated))
        .hasMessageContaining("the lock of level 14");
    freeze();
    check(locks, SECOND, gated);
    assertThat(gated.apply(15)).contains("Mode 002 IDLE", "Order 002 Stop", "Reason (String text)");
  }
}
