package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://bucket/kept",
        "root://eos:1094//kept",
        "tape:/kept",
        "me@tape:kept",
        "tape:"
      })
  void anAddressIsNoFolder(String text) {
    assertThatThrownBy(() -> LocalPath.parse(text)).hasMessageStartingWith(text + " is an address");
    assertThatThrownBy(() -> new ArchiveFolder(Path.of(text)))
        .hasMessageContaining("is an address");
    assertThat(Path.of(text).getName(0)).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3:/bucket", "/data/a:b", "dump-2027-01-08T17:25:00", "~kept"})
  void otherNamesStayAsTheyAre(String text) {
    assertThat(LocalPath.parse(text)).hasToString(text);
  }

  @Test
  void aTildeAndAFileAddressMeanWhatTheyDoElsewhere() {
    assertThat(LocalPath.parse("~/kept"))
        .isEqualTo(Path.of(System.getProperty("user.home"), "kept"));
    assertThat(LocalPath.parse("file:///my data/kept")).hasToString("/my data/kept");
  }
}
