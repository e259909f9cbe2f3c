package org.evbuf.simulator.golden;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.wire.Release;

/**
 * One kind of golden file, of which each frozen level has one. {@code tools/freeze} writes them.
 */
record GoldenFiles(String ending) {
  static final int NEWEST = Release.OWN.highestLevel();

  Path of(int level) {
    return Path.of("src/test/resources/levels", level + ending);
  }

  boolean newestIsFrozen() {
    return Files.exists(of(NEWEST));
  }

  boolean isToBeWritten() {
    return Boolean.getBoolean("freeze") && !newestIsFrozen();
  }

  /** Only a release's highest level may lack its file. */
  List<Integer> frozenLevels() {
    List<Integer> levels =
        IntStream.rangeClosed(Release.FIRST_LEVEL, newestIsFrozen() ? NEWEST : NEWEST - 1)
            .boxed()
            .toList();
    levels.forEach(level -> assertThat(of(level)).exists());
    return levels;
  }

  /** The names of the product's classes of this type. */
  static List<String> kindsOf(Class<?> type) {
    return new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(place -> !place.contains("-tests.jar"))
            .importPackages("org.evbuf.protocol", "org.evbuf.server")
            .stream()
            .filter(each -> each.isAssignableTo(type))
            .filter(each -> !each.getModifiers().contains(JavaModifier.ABSTRACT))
            .map(JavaClass::getName)
            .sorted()
            .toList();
  }
}
