package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  @Test
  void eventNumbersUseAllSixtyFourBits() {
    long last = new Values.Event().convert("18446744073709551615");
    assertThat(last).isEqualTo(-1);
    assertThat(Values.unsigned(last)).hasToString("18446744073709551615");
  }

  @ParameterizedTest
  @ValueSource(strings = {"18446744073709551616", "-1", "", "1.0", "0x", "1e3", "1,000", "٣"})
  void otherEventNumbersAreRefusedWithTheLimit(String text) {
    assertThatThrownBy(() -> new Values.Event().convert(text))
        .hasMessage("'" + text + "' is not an event number from 0 to 18446744073709551615");
  }

  @ParameterizedTest
  @CsvSource({"0x1F,31", "0X1f,31", "010,10", "' 7 ',7", "0xffffffffffffffff,-1"})
  void eventNumbers(String text, long event) {
    assertThat(new Values.Event().convert(text)).isEqualTo(event);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-3,7", "0 - 3, 7", "0 1 2 3 7", " 0,1-0x3 ,7,2"})
  void lists(String text) {
    assertThat(new Values.Subdetectors().convert(text).each()).containsExactly(0, 1, 2, 3, 7);
  }

  @ParameterizedTest
  @CsvSource({"3-0,runs backwards", "'1,,2',is not a subdetector", "1-,is not", "-1,'-1'"})
  void wrongListsAreRefused(String text, String message) {
    assertThatThrownBy(() -> new Values.Subdetectors().convert(text)).hasMessageContaining(message);
  }

  @Test
  void whatTheShellSplitIsJoined() {
    assertThat(rejoin("node --capacity 35 G --seeds a:1, b:1, c:1 --dir s"))
        .containsExactly("node", "--capacity", "35 G", "--seeds", "a:1, b:1, c:1", "--dir", "s");
    assertThat(rejoin("put 1 42 0 s")).hasSize(5);
  }

  @Test
  void aFolderThatIsNamedLikeAUnitStaysApartFromAFlagsNeighbour() {
    assertThat(rejoin("replay --json 2 k")).containsExactly("replay", "--json", "2", "k");
    assertThat(rejoin("run open 1 --incomplete-after 5 s")).endsWith("5 s");
  }

  private static String[] rejoin(String line) {
    String[] words = line.split(" ");
    return Values.rejoin(Main.commandLine(words), words);
  }

  @ParameterizedTest
  @CsvSource({
    "0,0",
    "0s,0",
    "250ms,250",
    "30s,30000",
    "1.5m,90000",
    "1h,3600000",
    "0.1ms,1",
    "5 s,5000",
    "2min,120000",
    "3 hours,10800000",
    "20 msec,20"
  })
  void durations(String text, long ms) {
    assertThat(new Values.Time().convert(text)).hasMillis(ms);
  }

  @ParameterizedTest
  @ValueSource(strings = {"30", "-5s", "5 x", "5M", "s", "597h", "99999999999999999999s"})
  void durationsNeedAUnitAndMustFit(String text) {
    assertThatThrownBy(() -> new Values.Time().convert(text)).hasMessageContaining(text);
  }

  @ParameterizedTest
  @CsvSource({
    "35G,37580963840,35G",
    "512MiB,536870912,512M",
    "1.5gb,1610612736,1.5G",
    "35 G,37580963840,35G",
    "1048576,1048576,1M",
    "1000B,1000,1000B"
  })
  void sizes(String text, long bytes, String printed) {
    assertThat(new Values.Size().convert(text)).isEqualTo(bytes);
    assertThat(Values.size(bytes)).isEqualTo(printed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.5", "G", "-1G", "35X", "1BB", "1025T"})
  void otherSizesAreRefused(String text) {
    assertThatThrownBy(() -> new Values.Size().convert(text)).hasMessageContaining(text);
  }
}
